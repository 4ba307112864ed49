package capacity

import (
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
)

// through keeps the link at each rate in turn, for so many seconds.
func (r *radio) through(seconds int, mbps ...float64) {
	for _, rate := range mbps {
		r.rate = units.Mbps.Times(rate)
		r.run(seconds)
	}
}

func TestOnlyALinkWhoseRateKeepsMovingDrifts(t *testing.T) {
	fade := func(r *radio) { r.through(1, 9, 6, 4, 2.5, 4) }
	for _, tc := range []struct {
		link string
		does func(*radio)
		want bool
	}{
		{"fades", fade, true},
		{"fades, with jitter", func(r *radio) { r.jitter = 10 * time.Millisecond; fade(r) }, true},
		{"fades, and then rests for a while", func(r *radio) { fade(r); r.run(15) }, true},
		{"fades, and then keeps its rate", func(r *radio) { fade(r); r.run(25) }, false},
		{"fades, and is then too fast to read for a minute", func(r *radio) { fade(r); r.through(60, 1000) }, true},
		{"fades, and is then too fast to read for long", func(r *radio) { fade(r); r.through(125, 1000) }, false},
		{"fades, but carries a crowd", func(r *radio) { fade(r); r.Crowded() }, false},
		{"is a shaper's, whose bucket fills and empties", func(r *radio) {
			r.Probed(&Estimate{Bucket: 20_000, Likely: 2400 * units.Kbps})
			fade(r)
		}, false},
		{"fades under a shaper's rate", func(r *radio) {
			r.Probed(&Estimate{Bucket: 20_000, Likely: 5 * units.Mbps})
			fade(r)
		}, true},
		{"is a share of a fair queue", func(r *radio) { r.fair = true; fade(r) }, false},
		{"fades under TCP", func(r *radio) { r.gauge.TCP = true; fade(r) }, false},
		{"steps from rate to rate", func(r *radio) { r.through(15, 9, 2, 9, 4, 2, 6) }, false},
		{"falls once", func(r *radio) { r.through(3, 9, 2) }, false},
		{"gives half to a neighbour by turns", func(r *radio) { r.through(1, 9, 4.5, 9, 4.5, 9, 4.5) }, false},
		{"always has room for every layer", func(r *radio) { r.through(1, 20, 12, 7, 12, 20, 7) }, false},
		{"jitters", func(r *radio) { r.jitter = 25 * time.Millisecond; r.run(60) }, false},
		{"has other people's queue come and go", func(r *radio) {
			for i := range 20 {
				r.route = time.Duration(i%5) * 20 * time.Millisecond
				r.run(1)
			}
		}, false},
	} {
		r := newRadio(9*units.Mbps, 0)
		r.run(2)
		tc.does(r)
		if r.Drifts() != tc.want {
			t.Errorf("a link that %s: drifts = %v, want %v", tc.link, r.Drifts(), tc.want)
		}
	}
}

func TestAViewersLinkHasLongerToShowThatItFades(t *testing.T) {
	for _, tc := range []struct {
		link            string
		does            func(*radio)
		camera, viewers bool
	}{
		{"dips for a second, 13 s apart", func(r *radio) { r.through(1, 2.5); r.through(12, 9); r.through(1, 2.5) }, false, true},
		{"steps every 15 s", func(r *radio) { r.through(15, 9, 2, 9, 4, 2, 6) }, false, false},
	} {
		for toViewer, want := range map[bool]bool{false: tc.camera, true: tc.viewers} {
			r := newRadio(9*units.Mbps, 0)
			r.ToViewer = toViewer
			r.run(2)
			tc.does(r)
			if r.Drifts() != want {
				t.Errorf("a link that %s, to a viewer (%v): drifts = %v", tc.link, toViewer, r.Drifts())
			}
		}
	}
}
