package sim

import (
	"net/netip"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/lab/scenario"
)

// freezeAtMoves returns the longest gap in the picture of a viewer whose address changes at those times.
func freezeAtMoves(seed uint64, times ...time.Duration) time.Duration {
	plan := testkit.Must(scenario.Parse("moves.yaml", []byte(`
duration: 20s
links:
  mast: {capacity: 4Mbps, delay: 20ms}
  van: {capacity: 2.2Mbps, delay: 38ms}
cameras:
  - {name: drone, path: [mast], layers: [200kbps, 500kbps, 1200kbps]}
viewers:
  - {name: crew, path: [van], watch: {cameras: drone}, join: {at: 1s, over: 1s}}
`), scenario.Options{Seed: &seed}))
	for i, at := range times {
		address := netip.AddrPortFrom(netip.AddrFrom4([4]byte{100, 64, 0, byte(i + 1)}), 1024)
		plan.Viewers[0].Rebinds = append(plan.Viewers[0].Rebinds, scenario.Rebind{At: at, Address: address})
	}
	s := stage(plan)
	s.film(0)
	s.until(times[len(times)-1] + 3*time.Second)
	return s.longestGap(0, times[0]-time.Second)
}

// The 22nd schedule of random faults, cut down. journal/bug-64-the-22nd-schedule.md says why this is open.
func TestTwoChangesOfAddressInARowFreezeNobody(t *testing.T) {
	t.Parallel()
	if testkit.KnownBug(t, `two changes froze it`) {
		return
	}
	const first, apart, freeze = 15 * time.Second, 189 * time.Millisecond, 200 * time.Millisecond
	for seed := uint64(1); seed <= 20; seed++ {
		if gap := freezeAtMoves(seed, first, first+apart); gap > freeze {
			t.Fatalf("seed %d: two changes froze it for %v, where one leaves a gap of %v", seed, gap, freezeAtMoves(seed, first))
		}
	}
}
