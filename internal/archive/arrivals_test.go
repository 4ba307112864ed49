package archive

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"path"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/testkit"
)

func after(fromMs, toMs int) Period {
	return period(dusk.Add(time.Duration(fromMs)*time.Millisecond), dusk.Add(time.Duration(toMs)*time.Millisecond))
}

func TestANameHasItsArrivalsAndDoubtsWhereAnEarlierReaderPassesOverThem(t *testing.T) {
	const s = time.Second
	p := Piece{
		Format: Format{Codec: "h264", Basis: "arrival"}, Start: dusk, Length: 10 * s, Recorder: "a", Cause: Doubt, Gap: s,
		Flaws:    []Flaw{{Loss, 1 * s, 2 * s}, {Doubt, 3 * s, 4 * s}},
		Arrivals: Arrivals{Last: dusk.Add(12 * s), Over: LeastSilence, Untimed: true, Silences: []Period{after(-500, 0), after(5000, 7000)}},
	}
	const name = "20270108T235945.000Z_10000ms_h264-0x0-original-key_arrival-0_a-0-0_loss-1000_loss-1000-2000_loss-3000-4000_came1.u02.1388.7d0.1388.1f4-1799452797000-200.mp4"
	if got := path.Base(p.Key()); got != name {
		t.Errorf("its name is %s", got)
	}
	if got, ok := ParseKey(p.Key()); !ok || !reflect.DeepEqual(got, p) {
		t.Errorf("it is read as %+v", got)
	}
	// A field of a later version is to this reader what that one is to the last.
	later, ok := ParseKey(strings.Replace(p.Key(), arrivalsField, "came2", 1))
	if l := account([]Piece{later}, dusk, dusk.AddDate(10, 0, 0)); !ok || len(l.Holes) != 2 || l.Holes[1].Cause != Loss || len(l.Spans) != 1 {
		t.Errorf("an earlier reader lists %+v", l)
	}
}

func TestANameFitsAFileAndSaysWhichSilencesItLeavesOut(t *testing.T) {
	luck := rand.New(rand.NewPCG(1, 2))
	for range 300 {
		p := Piece{Format: Format{Codec: "mpeg2video", Width: 1920, Height: 1080, Basis: "arrival"}, Start: dusk, Recorder: NewRecorder(), Cause: None, Number: luck.IntN(1e7)}
		at := 0
		for range luck.IntN(60) {
			from := at + luck.IntN(300)
			at = from + 201 + luck.IntN(1500)
			p.Arrivals.Silences = append(p.Arrivals.Silences, after(from, at))
			if luck.IntN(8) == 0 && p.HasRoomFor(1) {
				p.Flaws = append(p.Flaws, Flaw{Source, time.Duration(from) * time.Millisecond, time.Duration(at) * time.Millisecond})
			}
			p.Arrivals.Last = dusk.Add(time.Duration(at) * time.Millisecond)
		}
		read, ok := ParseKey(p.Key())
		if !ok || len(path.Base(p.AsideKey()+".new")) > 255 {
			t.Fatalf("its name is %s", p.Key())
		}
		for _, s := range p.Arrivals.Silences {
			if !slices.Contains(read.Arrivals.Silences, s) && (s.Length() > read.Arrivals.Over || p.hasHoleIn(s)) {
				t.Fatalf("%s lacks %v", p.Key(), s)
			}
		}
	}
}

func TestAGapIsCalledTheSourcesOnlyWithinASilence(t *testing.T) {
	const s = time.Second
	first := Piece{Start: dusk, Length: 2 * s, Number: 1, Take: 1, Cause: None, Arrivals: Arrivals{Last: dusk.Add(2 * s)}}
	for _, tc := range []struct {
		rule    string
		silence Period
		take    int
		untimed bool
		want    string
	}{
		{"all of it is silent", after(1960, 5000), 1, false, "span 0-7000 source 2000-5000"},
		{"the frames beside it stand for a moment", after(2100, 4900), 1, false, "span 0-7000 source 2100-4900"},
		{"so they do between takes", after(2100, 4900), 2, false, "span 0-2100 span 4900-7000 source 2100-4900"},
		{"timestamps skip the rest", after(3000, 6000), 1, false, "span 0-7000 skipped 2000-3000 source 3000-5000"},
		{"or all of it", after(5500, 6000), 1, false, "span 0-7000 skipped 2000-5000"},
		{"with no timestamps the rest is only an estimate", after(3000, 6000), 1, true, "span 0-7000 source 3000-5000"},
		{"the last take may have lasted longer", after(3000, 6000), 2, false, "span 0-2000 span 5000-7000 source 3000-5000  2000-3000"},
	} {
		second := Piece{Start: dusk.Add(5 * s), Length: 2 * s, Number: 2, Take: tc.take, Cause: Source, Gap: 3 * s}
		second.Arrivals = Arrivals{Last: dusk.Add(7 * s), Silences: []Period{tc.silence}, Untimed: tc.untimed}
		pieces := withStays([]Piece{first, second})
		l := account(pieces, dusk, dusk.Add(7*s))
		var told []string
		tell := func(what Cause, p Period) {
			told = append(told, fmt.Sprintf("%s %d-%d", what, p.From.Sub(dusk).Milliseconds(), p.To.Sub(dusk).Milliseconds()))
		}
		for _, span := range l.Spans {
			tell("span", span.Period)
		}
		for _, h := range append(l.Holes, l.Unknown...) {
			tell(h.Cause, h.Period)
		}
		if got := strings.Join(told, " "); got != tc.want {
			t.Errorf("%s: it lists %s", tc.rule, got)
		}
		for at := dusk; at.Before(dusk.Add(7 * s)); at = at.Add(50 * time.Millisecond) {
			if narrow := account(pieces, at, at.Add(time.Millisecond)); len(narrow.Unknown) > len(l.Unknown) {
				t.Fatalf("%s: a list of %v alone does not know it", tc.rule, at)
			}
		}
	}
}

func TestNothingIsSaidOfArrivalsThatWereNeverStored(t *testing.T) {
	for _, camera := range testkit.Must(unarrived.Cameras(t.Context())) {
		l := testkit.Must(List(t.Context(), unarrived, camera, time.Time{}, time.Time{}, time.Time{}))
		text := string(testkit.Must(json.Marshal(l)))
		if strings.Contains(text, "filmed_by") || strings.Contains(text, "silences") || !strings.Contains(text, `"estimated":true`) {
			t.Errorf("it lists %s", text)
		}
		clip := testkit.Must(testkit.Must(PlanClip(t.Context(), unarrived, Request{Camera: camera, From: l.From.Time, To: l.To.Time})).Cut(t.Context(), unarrived))
		if !clip.FilmedBy.IsZero() || !clip.FrameFilmedBy.IsZero() || slices.ContainsFunc(Readings(clip), func(r Reading) bool { return r.BeforeArrivalMs > 0 }) {
			t.Errorf("its clip is %+v, with %+v", clip.Label, Readings(clip))
		}
	}
}

func TestAWindowCropsSilencesAndKeepsItsBoundTrue(t *testing.T) {
	l := Listing{Spans: []Span{{Period: after(0, 60_000), LateMS: 700, FilmedBy: after(0, 60_500).To}}, Silences: []Silence{{Period: after(9000, 11_000)}, {Period: after(20_000, 21_000)}}}
	l = Window{dusk, dusk.Add(10 * time.Second)}.cropListing(l)
	if l.Spans[0].FilmedBy != after(0, 10_700).To || len(l.Silences) != 1 || l.Silences[0].Period != after(9000, 10_000) {
		t.Errorf("it lists %+v", l)
	}
}

func TestWhatRemainsOfADamagedPieceKeepsItsArrivals(t *testing.T) {
	encoder := testkit.Must(NewEncoder(NewRawTrack("jpeg", 16, 16, "", nil)))
	p := Piece{Format: Format{Codec: "mjpeg", Basis: "arrival"}, Start: dusk, Recorder: "a", Cause: None}
	var file []byte
	var ends []int
	for n := range 4 {
		silence := after(1500*(n-1), 1500*n)
		p.Length, p.Arrivals.Last, p.Arrivals.Silences = p.Length+time.Second, silence.To.Time, append(p.Arrivals.Silences, silence)
		file = append(file, encoder.Fragment(p, []Frame{{At: p.Length - time.Second, Key: true, Data: []byte("picture"), Received: p.Arrivals.Last}})...)
		ends = append(ends, len(file))
	}
	file[ends[0]+20]++
	var received []time.Time
	var silences []Period
	for piece, data := range Remains(file) {
		_, frames, _ := decode(piece, data)
		for _, f := range frames {
			received = append(received, f.Received)
		}
		silences = append(silences, piece.Arrivals.Silences...)
	}
	if want := after(3000, 4500); !slices.Equal(received, []time.Time{dusk, want.From.Time, want.To.Time}) || !slices.Equal(silences, []Period{after(-1500, 0), want}) {
		t.Errorf("its frames came at %v, with the silences %v", received, silences)
	}
}

func TestAClipOfOldAndNewPiecesIsBoundedJustIfItsLastFramesArrivalIsStored(t *testing.T) {
	came := dusk.Add(3 * time.Second)
	for _, received := range [][2]time.Time{{{}, came}, {came, {}}} {
		label, about := Label{Start: Time{dusk}}, map[string]any{}
		label.stateArrivals(about, &Plan{}, []Frame{{Received: received[0]}, {At: time.Second, Received: received[1]}}, 0)
		if stated, _ := about["filmed_by"].(Time); !label.FilmedBy.Equal(received[1]) || stated != label.FilmedBy {
			t.Errorf("frames that came at %v were filmed by %v, and the clip says %v", received, label.FilmedBy, stated)
		}
	}
}
