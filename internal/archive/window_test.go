package archive

import (
	"encoding/json"
	"errors"
	"io"
	"math/rand/v2"
	"regexp"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/testkit"
)

var statedTime = regexp.MustCompile(`\d{4}-\d\d-\d\dT[\d:]{8}\.\d{3}Z`)

// wantInside finds times by their form, so that a new field is held to the window too.
func wantInside(t *testing.T, w Window, what string, value any) {
	t.Helper()
	text := testkit.Must(json.Marshal(value))
	for _, stated := range statedTime.FindAll(text, -1) {
		if at := testkit.Must(ParseTime(string(stated))); at.Before(w.From) || !w.To.IsZero() && at.After(w.To) {
			t.Fatalf("%s, within %v, has %s: %s", what, w, stated, text)
		}
	}
}

func TestNothingFromOutsideAWindowIsListedOrCut(t *testing.T) {
	random, clips := rand.New(rand.NewPCG(1, 2)), 0
	for _, store := range []Dir{sample, located, "testdata/v1-codecs"} {
		for _, camera := range testkit.Must(store.Cameras(t.Context())) {
			all := testkit.Must(List(t.Context(), store, camera, time.Time{}, time.Time{}, time.Time{}))
			interval := func() (from, to time.Time) {
				length := all.To.Sub(all.From.Time).Milliseconds() * 6 / 5
				a, b := random.Int64N(length)-length/12, random.Int64N(length)-length/12
				return all.From.Add(time.Duration(min(a, b)) * time.Millisecond), all.From.Add(time.Duration(max(a, b)+1) * time.Millisecond)
			}
			for i := range 50 {
				r := Request{Camera: camera, Part: true}
				r.From, r.To = interval()
				r.Within.From, r.Within.To = interval()
				if i%3 == 0 {
					r.Within.To = time.Time{}
				}
				checkWindowsList(t, store, r)
				clips += checkWindowsClip(t, store, r)
			}
		}
	}
	if clips < 60 {
		t.Errorf("only %d clips were given", clips)
	}
}

func checkWindowsList(t *testing.T, store Store, r Request) {
	w := r.Within
	l := testkit.Must(w.List(t.Context(), store, r.Camera, r.From, r.To, r.To))
	unaccounted := []Period{period(r.From, r.To)}
	for _, h := range l.HolesIn("") {
		unaccounted = without(unaccounted, h.Period)
	}
	for _, s := range l.Spans {
		unaccounted = without(unaccounted, s.Period)
	}
	for i, h := range l.Unknown {
		unaccounted = without(unaccounted, h.Period)
		if h.Withheld == w.meets(h.Period) {
			t.Fatalf("within %v, it lists %+v", w, h)
		} else if h.Withheld {
			l.Unknown[i] = Hole{Period: period(w.From, w.From)} // its times are those that were asked for
		}
	}
	if len(unaccounted) > 0 || l.Period != period(r.From, r.To) {
		t.Fatalf("within %v, %v is not accounted for: %+v", w, unaccounted, l)
	}
	l.Period, l.Limited = period(w.From, w.From), ""
	wantInside(t, w, "a list", l)
	whole := testkit.Must(w.List(t.Context(), store, r.Camera, time.Time{}, time.Time{}, r.To))
	wantInside(t, w, "a list with no ends", whole)
	if has := testkit.Must(w.HasAny(t.Context(), store, r.Camera)); has && len(whole.Spans) == 0 {
		t.Fatalf("within %v, %s is named and has no span", w, r.Camera)
	}
}

// checkWindowsClip returns 1 if there is one.
func checkWindowsClip(t *testing.T, store Store, r Request) int {
	cut := func(r Request) (*Clip, error) {
		plan, err := PlanClip(t.Context(), store, r)
		if err != nil {
			return nil, err
		}
		return plan.Cut(t.Context(), store)
	}
	w := r.Within
	clip, err := cut(r)
	r.Within = Window{}
	if free, _ := cut(r); free != nil && len(Readings(free)) == 0 && w.crop(period(r.From, r.To.Add(time.Second))) == period(r.From, r.To.Add(time.Second)) &&
		w.crop(Period{free.Start, free.End}) == (Period{free.Start, free.End}) && free.Holes == 0 && (clip == nil || clip.SHA256 != free.SHA256) {
		t.Fatalf("within %v, a clip that is all inside has changed: %+v, %v", w, free.Label, err)
	}
	if no, refused := errors.AsType[*Refusal](err); refused {
		wantInside(t, w, "a refusal", no)
		return 0
	}
	file := testkit.Must(clip, err)
	label := file.Label
	if (r.From.Before(w.From) || w.endsBy(r.To)) && label.Holes == 0 {
		t.Fatalf("within %v, a clip of %+v lacks some of that and has no hole", w, r)
	}
	if label.Next.IsZero() {
		label.Next = label.Start
	}
	wantInside(t, w, "a label", []Time{label.Start, label.End, label.Frame, label.Next})
	wantInside(t, w, "a clip", statedTime.FindAllString(string(testkit.Must(io.ReadAll(io.NewSectionReader(file, 0, file.Size())))), -1))
	return 1
}

func TestAWindowKeepsNoFrameThatIsOutsideOrNeedsOneThatIs(t *testing.T) {
	var frames []Frame
	for _, ms := range []time.Duration{0, 30, 10, 20, 40, 70, 50, 60, 100, 80, 90} { // in the order of decoding
		frames = append(frames, Frame{At: ms * time.Millisecond, Key: ms == 0 || ms == 40})
	}
	kept, end := Window{dusk.Add(time.Millisecond), dusk.Add(95 * time.Millisecond)}.sift(frames, dusk, time.Second)
	if len(kept) != 4 || kept[0].At != 40*time.Millisecond || end != 80*time.Millisecond {
		t.Errorf("it keeps %+v, until %v", kept, end)
	}
}
