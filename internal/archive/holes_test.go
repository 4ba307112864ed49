package archive

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

func TestEachOfTwoTakesThatOverlapHasItsOwnHoles(t *testing.T) {
	const s = time.Second
	l := account([]Piece{
		{Start: dusk, Length: 10 * s, Recorder: "a", Number: 1, Take: 1, Cause: None, Flaws: []Flaw{{Source, 1 * s, 4 * s}, {Loss, 5 * s, 6 * s}}},
		{Start: dusk.Add(2 * s), Length: 18 * s, Recorder: "b", Number: 1, Take: 1, Cause: None},
		{Start: dusk.Add(12 * s), Length: 3 * s, Recorder: "a", Number: 2, Take: 1, Cause: Source, Gap: 2 * s},
	}, dusk, dusk.Add(20*s))
	told := func(holes []Hole) (text string) {
		for _, h := range holes {
			text += fmt.Sprintf("%s %v-%v;", h.Cause, h.From.Sub(dusk), h.To.Sub(dusk))
		}
		return text
	}
	for got, want := range map[string]string{
		told(l.Holes):             "source 1s-2s;loss 5s-6s;",
		told(l.Of("a-1").Holes):   "source 1s-2s;loss 5s-6s;source 2s-4s;source 10s-12s;",
		told(l.Of("a-1").Unknown): " 15s-20s;",
		told(l.Of("b-1").Holes):   "source 1s-2s;",
	} {
		if got != want {
			t.Errorf("it lists %s\nwant     %s", got, want)
		}
	}
}

func TestTheRestOfAPieceThatWasCopiedOnlyInPartIsNotKnown(t *testing.T) {
	const s = time.Second
	l := account([]Piece{
		{Start: dusk, Length: 2 * s, Number: 1, Take: 1, Cause: None},
		{Start: dusk.Add(10 * s), Length: 10 * s, Number: 2, Take: 1, Cause: None},
	}, dusk, dusk.Add(20*s))
	if len(l.Spans) != 2 || len(l.Unknown) != 1 || l.Unknown[0].Period != period(dusk.Add(2*s), dusk.Add(10*s)) {
		t.Errorf("it lists %+v", l)
	}
}

func TestCuttingManyPeriodsAtOnceLeavesWhatCuttingEachDoesInLinearSpace(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	some := func(n, within int) (all []Period) {
		for range n {
			from := dusk.Add(time.Duration(random.IntN(within)) * time.Second)
			all = append(all, period(from, from.Add(time.Duration(random.IntN(6))*time.Second)))
		}
		return all
	}
	for range 2000 {
		parts, cuts := some(3, 12), some(4, 12)
		want := parts
		for _, cut := range cuts {
			want = without(want, cut)
		}
		if got := without(parts, cuts...); !slices.Equal(got, want) {
			t.Fatalf("%v without %v is %v, and not %v", parts, cuts, got, want)
		}
	}
	l := Listing{Period: period(dusk, dusk.Add(24*time.Hour))}
	for _, when := range some(4000, 86400) {
		l.Holes = append(l.Holes, Hole{Period: when})
	}
	if n := testing.AllocsPerRun(1, func() { l.Of("") }); n > 1000 {
		t.Errorf("%d holes take %v allocations", len(l.Holes), n)
	}
}
