package placement

import (
	"math"
	"testing"

	"github.com/steadycast/steadycast/internal/protocol/session"
)

func TestEachRefugeIsSentTheSameShareOfItsFreeSeats(t *testing.T) {
	f := append(zonesOf(2, "eu/a", "eu/b", "eu/c"), append(zonesOf(2, "us/a", "us/b"), zonesOf(2, "ap/a")...)...)
	for i, viewers := range []int{80, 5, 40, 0, 25, 10, 90, 10, 100, 0} {
		f[i].Free -= viewers
	}
	const share = 160.0 / 200
	sent := map[session.Address]int{}
	for _, r := range f[:6] {
		viewers := r.Weight - r.Free
		for v := range viewers {
			sent[f.Refuges(r).Planned([]string{"eu", "us", "ap"}, (float64(v)+0.5)/float64(viewers)).Address]++
		}
	}
	for _, r := range f[6:] {
		want := share * float64(r.Free)
		if r.Zone.Region() == "ap" {
			want = 0
		}
		if math.Abs(float64(sent[r.Address])-want) > 1.5 {
			t.Errorf("%s has %d free seats, and is sent %d viewers, not %.0f", r.Address, r.Free, sent[r.Address], want)
		}
	}
}

func TestARefugeIsPlannedOnlyWhereTheNextRegionWouldBeCrowded(t *testing.T) {
	for _, tc := range []struct {
		viewers, free int
		want          session.Address
	}{{50, 100, ""}, {51, 100, "us/a#1"}, {51, 0, ""}} {
		f := fleetOf("eu/a#1", "us/a#1")
		f[0].Free, f[1].Free = 100-tc.viewers, tc.free
		if got := f.Refuges(f[0]).Planned([]string{"eu", "us"}, 0.5).Address; got != tc.want {
			t.Errorf("for %d viewers and %d free seats, got %q", tc.viewers, tc.free, got)
		}
	}
}
