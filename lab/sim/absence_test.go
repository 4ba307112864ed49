package sim

import (
	"slices"
	"testing"
	"time"
)

// Few seeds show it, so it takes many to be sure of one.
func TestACameraThatWasLongAwayIsFoundInTimeWithoutTheBus(t *testing.T) {
	t.Parallel()
	seeds := uint64(300)
	if testing.Short() { // the race detector would take twenty minutes over them all
		seeds = 3
	}
	for seed := uint64(1); seed <= seeds; seed++ {
		r := newRivalry(t, seed, 7, "{at: 8s, do: control_down}")
		r.film(0)
		r.until(15 * time.Second)
		r.silence(0, true)
		const back = 85 * time.Second // its sessions last a minute
		r.until(back)
		r.silence(0, false)
		r.until(back + 2*time.Second)
		for viewer := range r.scenario.Viewers {
			if !slices.ContainsFunc(r.shown[viewer], func(f shown) bool { return f.at > back }) {
				t.Fatalf("on seed %d, viewer %d had no picture within 2 s of the camera's return", seed, viewer)
			}
		}
	}
}
