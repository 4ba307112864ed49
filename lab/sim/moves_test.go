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

// The 22nd schedule of random faults, cut down. journal/bugs/lab/bug-64-the-22nd-schedule.md says why this is open.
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

// After a hop's first frame the viewer has none in hand, and the proof of a new address takes two round trips.
func TestAChangeOfAddressJustAfterAHopFreezesNobody(t *testing.T) {
	t.Parallel()
	if testkit.KnownBug(t, `the change froze it`) {
		return
	}
	const hop, freeze, worst = 10 * time.Second, 200 * time.Millisecond, 450 * time.Millisecond
	run := func(seed uint64, rebinds ...scenario.Rebind) *story {
		plan := testkit.Must(scenario.Parse("moves.yaml", []byte(`
duration: 15s
links: {mast: {capacity: 10Mbps, delay: 20ms}, van: {capacity: 10Mbps, delay: 50ms}}
cameras: [{name: drone, count: 2, path: [mast]}]
viewers: [{name: crew, path: [van], watch: {cameras: drone}, join: {at: 1s, over: 1s}}]
`), scenario.Options{Seed: &seed}))
		v := &plan.Viewers[0]
		v.Watches, v.Rebinds = append(v.Watches, scenario.Watch{At: hop, Camera: 1 - v.Watches[0].Camera}), rebinds
		s := stage(plan)
		s.film(0)
		s.filmAs(1, 1)
		s.until(hop + 3*time.Second)
		return s
	}
	var longest time.Duration
	for seed := uint64(1); seed <= 10; seed++ {
		var first time.Duration
		for _, f := range run(seed).shown[0] {
			if first == 0 && f.at > hop+freeze {
				first = f.at
			}
		}
		moved := run(seed, scenario.Rebind{At: first + time.Millisecond, Address: netip.MustParseAddrPort("100.64.0.1:1024")})
		longest = max(longest, moved.longestGap(0, first))
	}
	if longest > worst {
		t.Fatalf("a gap of %v is worse than is known", longest)
	} else if longest > freeze {
		t.Fatalf("the change froze it for %v", longest)
	}
}
