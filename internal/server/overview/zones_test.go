package overview

import (
	"testing"

	"github.com/steadycast/steadycast/internal/cluster/placement"
	"github.com/steadycast/steadycast/internal/relay"
)

func TestWhetherAZonesLossWouldFit(t *testing.T) {
	up := func(zone placement.Zone, viewers int) relay.Load {
		return relay.Load{Zone: zone, Ready: true, Weight: 100, Viewers: viewers}
	}
	draining := relay.Load{Zone: "eu/b", Weight: 100, Viewers: 10}
	for _, tc := range []struct {
		rule   string
		others []relay.Load
		want   int
	}{
		{"three zones may be two thirds full", []relay.Load{up("eu/b", 66), up("eu/c", 66)}, 0},
		{"two may not", []relay.Load{up("eu/b", 66)}, 32},
		{"another region is not counted on", []relay.Load{up("eu/b", 66), up("us/a", 0)}, 32},
		{"unless there is no other zone", []relay.Load{up("us/a", 40)}, 6},
		{"a relay that drains has viewers, and no seats", []relay.Load{up("eu/b", 30), draining}, 6},
		{"a lone zone raises no alert", nil, 0},
	} {
		if got := Zones(append(tc.others, up("eu/a", 66)))[0]; got.Name != "eu/a" || got.Unseated != tc.want {
			t.Errorf("%s: got %+v, want %d unseated", tc.rule, got, tc.want)
		}
	}
}

func TestWhetherTheOthersHaveTheCPUForAZonesLoss(t *testing.T) {
	up := func(zone placement.Zone, used float64) relay.Load {
		return relay.Load{Zone: zone, Ready: true, Weight: 100, CPUUsed: used, CPULimit: 8}
	}
	for _, tc := range []struct {
		rule   string
		others []relay.Load
		want   float64
	}{
		{"two others have room for it", []relay.Load{up("eu/b", 5), up("eu/c", 5)}, 0},
		{"one has not, though it has the seats", []relay.Load{up("eu/b", 5.5)}, 2.5},
		{"a relay that drains has video, and no room", []relay.Load{up("eu/b", 3), {Zone: "eu/b", CPUUsed: 1, CPULimit: 8}}, 1},
		{"nothing is said of relays that do not measure", []relay.Load{up("eu/b", 7), {Zone: "eu/c", Ready: true, Weight: 100}}, 0},
		{"a lone zone raises no alert", nil, 0},
	} {
		if got := Zones(append(tc.others, up("eu/a", 5)))[0]; got.CoresShort != tc.want {
			t.Errorf("%s: got %+v, want %v cores short", tc.rule, got, tc.want)
		}
	}
}
