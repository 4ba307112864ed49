package history

import (
	"bytes"
	"encoding/csv"
	"encoding/json"
	"fmt"
	"math"
	"net/netip"
	"os"
	"path/filepath"
	"reflect"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/protocol/control"
	"github.com/steadycast/steadycast/internal/protocol/media"
	"github.com/steadycast/steadycast/internal/protocol/session"
)

func at(second int) time.Time       { return time.Unix(1_800_000_000+int64(second), 0) }
func between(from, to int) Interval { return Interval{at(from).UnixMilli(), at(to).UnixMilli()} }

var (
	best    = control.Status{Layer: 2}
	thin    = control.Status{Layer: 0, Why: control.Link}
	unheard = control.Status{Layer: media.NoLayer, Why: control.NoLease}
	ada     = Viewer{Session: 1, Viewing: "v1", Name: "Ada", Camera: "drone"}
)

func roomy(relay session.Address) *Store { return NewStore(relay, 1, 64<<20) }

// play records the same samples at each second, the last included.
func play(s *Store, from, to int, samples ...Sample) *Store {
	for second := from; second <= to; second++ {
		s.Record(at(second), samples)
	}
	return s
}

// search does as a relay does, given the Stores of those that answer.
func search(q Query, members []session.Address, stores ...*Store) Answer {
	holdings, byHolder, got := map[session.Address]Holdings{}, map[session.Address]*Store{}, Holdings{}
	fragments := map[session.Address]Holdings{}
	for _, s := range stores {
		holdings[s.self], fragments[s.self], byHolder[s.self] = s.Holdings(), s.Fragments(), s
	}
	for _, m := range members {
		got[m] = nil
	}
	var parts []Part
	for _, f := range Plan(holdings, fragments, q.Interval) {
		found := byHolder[f.Holder].Find(f.Of, Query{f.Interval, q.Name, q.Camera, nil}, math.MaxInt)
		parts = append(parts, found.Parts...)
		got.Add(f.Of, found.Held)
	}
	a := Answer{Gaps: got.Gaps(q.Interval, func(r session.Address) bool { return byHolder[r] != nil })}
	a.Viewings = Viewings(parts, q.Interval, a.Doubted())
	a.NameSilentRelays()
	return a
}

func (i Interval) inSeconds() string {
	return fmt.Sprintf("%d-%d", (i.From-at(0).UnixMilli())/1000, (i.To-at(0).UnixMilli())/1000)
}

func story(a Answer) string {
	var words []string
	for _, v := range a.Viewings {
		words = append(words, v.Name+":")
		for _, p := range v.Periods {
			if words = append(words, p.inSeconds(), string(p.Picture)); p.Sent != nil {
				words[len(words)-1] += "@" + string(p.Relay)
			}
		}
	}
	for _, g := range a.Gaps {
		words = append(words, fmt.Sprintf("lacks %s %s", g.Relay, g.inSeconds()))
	}
	return strings.Join(words, " ")
}

func copyAll(to, from *Store, of Selection) *Store {
	for b := (Batch{More: true}); b.More; {
		b = from.Changes(b.Next, of)
		to.Apply(b)
	}
	return to
}

func TestALayerWhoseFramesDoNotArriveIsNoReducedPicture(t *testing.T) {
	slow := Sample{Viewer: ada, Status: control.Status{Why: control.TooSlow}}
	s := play(roomy("a"), 0, 5, slow)
	slow.Broken = true
	if got := story(search(Query{Interval: between(0, 9)}, nil, play(s, 6, 9, slow))); got != "Ada: 0-5 reduced@a 5-9 undelivered@a" {
		t.Error(got)
	}
}

func TestAHoleIsPutDownOnlyToTheViewersOwnRelay(t *testing.T) {
	watching, q := Sample{ada, best, false, false}, Query{Interval: between(0, 20)}
	heir := func() *Store { return play(play(roomy("b"), 0, 9), 10, 20, watching) }
	for want, answer := range map[string]Answer{
		"not known: its relay a may have died: it does not answer, and no other relay gave a copy": search(q, nil, copyAll(heir(), play(roomy("a"), 0, 8, watching), Selection{Relay: "a"})),
		noRecord: search(q, []session.Address{"c"}, heir(), play(play(roomy("a"), 0, 7, watching), 8, 20)),
	} {
		if v := answer.Viewings[0]; v.Reason != want || v.Periods[1].Reason != want {
			t.Errorf("want %q, got %+v", want, v)
		}
	}
}

func TestAnAnswerSaysWhatWasRecordedAndNoMore(t *testing.T) {
	other := func(change func(*Viewer)) Sample {
		v := ada
		v.Session = 2
		change(&v)
		return Sample{v, best, false, false}
	}
	nameless := ada
	nameless.Viewing = ""
	for _, tc := range []struct {
		rule   string
		stores []*Store
		want   string
	}{
		{"a viewer who has left is kept", []*Store{play(play(play(roomy("a"), 0, 5, Sample{ada, best, false, false}), 6, 9, Sample{ada, thin, false, false}), 10, 20), play(roomy("b"), 0, 20)},
			"Ada: 0-5 good@a 5-9 reduced@a"},
		{"a dead relay's record comes from a copy, and the failover is not known", []*Store{
			copyAll(play(play(roomy("b"), 0, 9), 10, 20, Sample{ada, best, false, false}), play(roomy("a"), 0, 8, Sample{ada, thin, false, false}), Selection{Relay: "a"})},
			"Ada: 0-8 reduced@a 8-10 unknown 10-20 good@b lacks a 8-20"},
		{"with no copy, all of that relay is lacking", []*Store{play(roomy("b"), 0, 20)}, "lacks a 0-20"},
		{"a relay that was left does not speak for the viewer", []*Store{
			play(play(roomy("a"), 0, 8, Sample{ada, best, false, false}), 9, 20, Sample{ada, unheard, false, false}), play(play(roomy("b"), 0, 8), 9, 20, Sample{ada, best, false, false})},
			"Ada: 0-8 good@a 8-9 stopped@a 9-20 good@b"},
		{"a relay that was paused knows nothing of that time", []*Store{play(play(roomy("a"), 0, 5, Sample{ada, best, false, false}), 15, 20, Sample{ada, best, false, false}), play(roomy("b"), 0, 20)},
			"Ada: 0-5 good@a 5-15 unknown 15-20 good@a lacks a 5-15"},
		{"a relay that comes back empty takes its record back", []*Store{
			copyAll(play(roomy("a"), 10, 20), copyAll(roomy("b"), play(roomy("a"), 0, 8, Sample{ada, thin, false, false}), Selection{Relay: "a"}), Selection{"a", at(10).UnixMilli()})},
			"Ada: 0-8 reduced@a lacks a 8-10 lacks b 0-20"},
		{"nobody joins another name's viewing", []*Store{play(roomy("a"), 0, 20, Sample{ada, thin, false, false}), play(play(roomy("b"), 0, 0), 1, 20, other(func(v *Viewer) { v.Name = "Adam" }))},
			"Adam: 1-20 good@b Ada: 0-20 reduced@a"},
		{"sessions are not joined on a guess", []*Store{play(play(roomy("a"), 0, 9, Sample{nameless, best, false, false}), 10, 20, other(func(v *Viewer) { v.Viewing = "" })), play(roomy("b"), 0, 20)},
			"Ada: 10-20 good@a Ada: 0-9 good@a"},
		{"other names are left out", []*Store{play(roomy("a"), 0, 20, other(func(v *Viewer) { v.Name = "Bo" })), play(roomy("b"), 0, 20)}, ""},
		{"so are other times", []*Store{play(roomy("a"), -50, 50, Sample{ada, best, false, false}), play(roomy("b"), 0, 20)}, "Ada: 0-20 good@a"},
	} {
		if got := story(search(Query{Interval: between(0, 20), Name: "aDa"}, []session.Address{"a", "b"}, tc.stores...)); got != tc.want {
			t.Errorf("%s:\n got %s\nwant %s", tc.rule, got, tc.want)
		}
	}
}

func TestEverySecondOfALongViewingHasTheReasonThatWasSampled(t *testing.T) {
	const length = 4000
	statusAt := func(second int) control.Status {
		if second > 2000 || second*second%7 < 3 {
			return best
		}
		return control.Status{Layer: media.NoLayer, Why: control.LateSource, Source: &media.SourceDelay{Backlog: time.Second}}
	}
	a, b, cursor := roomy("a"), roomy("b"), Cursor{}
	for second := range length + 1 {
		if a.Record(at(second), []Sample{{ada, statusAt(second), false, false}}); second%2 == 0 {
			batch := a.Changes(cursor, Selection{Relay: "a"})
			if cursor = batch.Next; len(batch.Parts) > 2 {
				t.Fatalf("%d parts are copied for one viewer", len(batch.Parts))
			}
			b.Apply(batch)
		}
	}
	v := search(Query{Interval: between(0, length)}, nil, b).Viewings[0]
	for second := 1; second <= length; second++ {
		p := v.Periods[slices.IndexFunc(v.Periods, func(p Period) bool { return p.To >= at(second).UnixMilli() })]
		if want := statusAt(second).Reason(); p.Reason != want {
			t.Fatalf("at %d s: %q, want %q", second, p.Reason, want)
		}
	}
	if v.Ms[Good]+v.Ms[Stopped] != length*1000 || !strings.Contains(v.Reason, "timestamps are 1s behind") {
		t.Errorf("in sum %v, %q", v.Ms, v.Reason)
	}
}

// crowd returns viewers of whom a tenth change layer every few seconds.
func crowd(size, second int) []Sample {
	samples := make([]Sample, size)
	for i := range samples {
		samples[i] = Sample{Viewer{session.ID(i), fmt.Sprintf("v%025d", i), fmt.Sprint("inspector-", i), fmt.Sprintf("T%025d", i), fmt.Sprint("turbine-", i/6), netip.MustParseAddr("203.0.113.7")}, best, false, false}
		if i%10 == 0 && (second+i)/5%2 == 0 {
			samples[i].Status = thin
		}
	}
	return samples
}

func TestAFullStoreDropsTheOldestAndSaysSo(t *testing.T) {
	const limit = 64 << 10
	s, directory := NewStore("a", 1, limit), t.TempDir()
	file := NewFile(directory, s)
	for second := range 6001 {
		if s.Record(at(second), crowd(20, second)); s.size > limit {
			t.Fatalf("it has %d bytes", s.size)
		}
		if second%200 == 0 {
			if err := file.save(at(second)); err != nil {
				t.Fatal(err)
			} else if size := testkit.Must(os.Stat(file.file.Path)).Size(); size > 3*limit {
				t.Fatalf("its file has %d bytes", size)
			}
		}
	}
	gaps := search(Query{Interval: between(0, 6000)}, nil, s).Gaps
	if len(gaps) != 1 || gaps[0].From != at(0).UnixMilli() || gaps[0].To > at(5500).UnixMilli() {
		t.Fatalf("it lacks %v", gaps)
	}
	rest := Interval{gaps[0].To, at(6000).UnixMilli()}
	restarted := NewStore("a", 2, limit)
	if err := NewFile(directory, restarted).Load(); err != nil {
		t.Fatal(err)
	}
	for _, s := range []*Store{s, restarted} {
		rest.From = max(rest.From, s.Holdings()["a"][0].From)
		viewings := search(Query{Interval: rest}, nil, s).Viewings
		if len(viewings) != 20 || slices.ContainsFunc(viewings, func(v Viewing) bool { return v.Interval != rest || v.Ms[Unknown] != 0 }) {
			t.Errorf("run %d does not have all that it claims to", s.run)
		}
	}
	if found := s.Find("a", Query{Interval: rest}, 10); !found.TooMany || len(found.Held) > 0 {
		t.Errorf("past its limit, a search gives %+v", found)
	}
	const later = 6001 + int(KeptFor/time.Second)
	if play(s, later-3600, later); s.size != 0 || !reflect.DeepEqual(s.Holdings(), Holdings{"a": {between(later-3600, later)}}) {
		t.Errorf("after a month it has %d bytes, and holds %v", s.size, s.Holdings())
	}
}

func TestACopyClaimsNothingUntilItHasCaughtUp(t *testing.T) {
	a, b := play(roomy("a"), 0, 1, crowd(batchWeight/3, 0)...), roomy("b")
	first := a.Changes(Cursor{}, Selection{Relay: "a"})
	if b.Apply(first); !first.More || len(b.Holdings()) > 0 {
		t.Fatalf("more = %v, and it holds %v", first.More, b.Holdings())
	}
	if b.Apply(a.Changes(first.Next, Selection{Relay: "a"})); len(b.byKey) != len(a.byKey) || !reflect.DeepEqual(b.Holdings(), a.Holdings()) {
		t.Errorf("it has %d of %d parts, and holds %v", len(b.byKey), len(a.byKey), b.Holdings())
	}
}

func TestAFileOfVersion1OpensWholeOrAsFarAsItGoes(t *testing.T) {
	sample := testkit.Must(os.ReadFile("testdata/viewings-1.jsonl"))
	for cut, want := range map[int]string{
		0:   "ada: 0-12 good@https://a 12-20 stopped@https://a",
		30:  "ada: 0-12 good@https://a 12-20 stopped@https://a lacks https://a 10-20",
		100: "ada: 0-10 good@https://a lacks https://a 10-20",
	} {
		s, directory := roomy("https://a"), t.TempDir()
		os.WriteFile(filepath.Join(directory, "viewings-1.jsonl"), sample[:len(sample)-cut], 0o600)
		err := NewFile(directory, s).Load()
		answer := search(Query{Interval: between(0, 20)}, nil, s)
		if got := story(answer); got != want || err != nil {
			t.Fatalf("less %d bytes: %s, %v", cut, got, err)
		}
		if v := answer.Viewings[0]; cut == 0 && (Refer(v.ID) != Reference{"v1", subjectOf(v.Name, v.Camera), v.From} || v.Tokens[0] != "T1" || v.Addresses[0].String() != "203.0.113.7" || v.Reason != "withheld" ||
			*v.Periods[1].Sent != Sent{"https://a", media.NoLayer, control.LateSource, 400_000, 90, 0.25, true}) {
			t.Errorf("it has %+v", v)
		}
	}
}

func TestOneCopyIsInAnotherZone(t *testing.T) {
	for zones, want := range map[string]string{"x": "", "xx": "1", "xxxx": "1 2", "xxxy": "1 3", "xyx": "1 2"} {
		var members []Member
		for i, zone := range zones {
			members = append(members, Member{session.Address(fmt.Sprint(i)), string(zone)})
		}
		if got := spaced(Keepers(members, 0)); got != want {
			t.Errorf("in zones %s the first is kept by %q, want %q", zones, got, want)
		}
	}
}

func TestNoNameIsAFormulaInASpreadsheet(t *testing.T) {
	for name, want := range map[string]string{
		"Zoë O'Neil-Ash, \"Z\"": "Zoë O'Neil-Ash, \"Z\"", "ada@example.com": "ada@example.com",
		"=1+1": "'=1+1", "+1": "'+1", "-1": "'-1", "@SUM(A1)": "'@SUM(A1)", " \t=1": " \t'=1", "a;=1": "a;'=1", "a;\"=1": "a;\"'=1", "a\n=1": "a\n'=1", "＝1": "'＝1",
	} {
		var out bytes.Buffer
		answer := search(Query{Interval: between(0, 9)}, []session.Address{"b"}, play(roomy("a"), 0, 9, Sample{Viewer{Viewing: "v1", Name: name, Camera: "drone", Address: netip.IPv6Loopback()}, thin, true, false}))
		answer.WriteCSV(&out)
		rows := testkit.Must(csv.NewReader(&out).ReadAll())
		if wanted := []string{want, "drone", "2027-01-15 08:00:00", "2027-01-15 08:00:09", "9", "0", "9", "0", "0", "0", "9", control.Link.String(), "a", "::1", "", "v1@1800000000000." + subjectOf(name, "drone"), ""}; !slices.Equal(rows[1], wanted) {
			t.Errorf("the row is %q, want %q", rows[1], wanted)
		}
		if len(rows) != 3 || !strings.HasPrefix(rows[2][len(columns)-1], "Incomplete: no record of b ") {
			t.Errorf("it ends with %q", rows[2:])
		}
	}
}

// BenchmarkASecond is all that a relay with 5,000 viewers and a full Store does for the history, in each of its parts.
func BenchmarkASecond(b *testing.B) {
	s, crowds, second := roomy("a"), [][]Sample{crowd(5000, 0), crowd(5000, 5)}, 0
	record := func() {
		second++
		s.Record(at(second), crowds[second/5%2])
	}
	for s.horizon < at(0).UnixMilli() {
		record()
	}
	var memory runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&memory)
	b.Logf("full after %d s; it counts %d MB, and the heap has %d", second, s.size>>20, memory.HeapAlloc>>20)
	keeper := roomy("b")
	for _, part := range []struct {
		name string
		do   func()
	}{
		{"record", record},
		{"record and copy", func() {
			var batch Batch
			cursor := Cursor{s.run, s.serial}
			record()
			json.Unmarshal(testkit.Must(json.Marshal(s.Changes(cursor, Selection{Relay: "a"}))), &batch)
			keeper.Apply(batch)
		}},
		{"find a name", func() { s.Find("a", Query{Interval: between(0, second), Name: "inspector-4990"}, math.MaxInt) }},
		{"collect garbage", runtime.GC},
	} {
		b.Run(part.name, func(b *testing.B) {
			for b.Loop() {
				part.do()
			}
		})
	}
}

func TestAPeersPartWithNoSpansIsNoViewing(t *testing.T) {
	if found := Viewings([]Part{{Relay: "a"}}, Interval{0, 1000}, nil); len(found) > 0 {
		t.Errorf("it gives %+v", found)
	}
}
