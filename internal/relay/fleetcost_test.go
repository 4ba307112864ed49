package relay

import (
	"fmt"
	"runtime"
	"testing"

	"github.com/steadycast/steadycast/internal/cluster"
	"github.com/steadycast/steadycast/internal/protocol/session"
)

// sharedWork is what a relay does many times a second, each set up in a fleet.
var sharedWork = map[string]func(f *beatingFleet) (once func()){
	"review": func(f *beatingFleet) func() {
		return func() { f.cameras["cam"].review(f.now) }
	},
	"far side": func(f *beatingFleet) func() {
		return func() { f.cameras["cam"].farSide(f.now, nil) }
	},
	"redirect": func(f *beatingFleet) func() {
		origin := f.loads[5]
		origin.Room = 1 << 40
		f.say(origin, cluster.Claim{Camera: "other", Epoch: 1})
		return func() {
			if _, refusal := f.offer(session.Request{Role: session.Watch, Camera: "other", Steered: true}); refusal.Relay != origin.Address {
				panic(refusal)
			}
		}
	},
}

// settledFleet has been running for long enough to be dialling nobody.
func settledFleet(relays int) *beatingFleet {
	f := newBeatingFleet(relays)
	for range 50 {
		f.step(func(*Load) {})
	}
	return f
}

// Whatever goes through the fleet copies it, so bytes show that where times would be noisy.
func TestSharedWorkCopiesNoMoreInALargeFleet(t *testing.T) {
	for name, setUp := range sharedWork {
		bytes := func(relays int) uint64 {
			once, least := setUp(settledFleet(relays)), ^uint64(0)
			for range 20 { // other tests' goroutines can only add to it
				var before, after runtime.MemStats
				runtime.ReadMemStats(&before)
				once()
				runtime.ReadMemStats(&after)
				least = min(least, after.TotalAlloc-before.TotalAlloc)
			}
			return least
		}
		if small, large := bytes(20), bytes(160); large > small+small/5 {
			t.Errorf("a %s allocates %d bytes among 20 relays, and %d among 160", name, small, large)
		}
	}
}

func BenchmarkSharedWork(b *testing.B) {
	for name, setUp := range sharedWork {
		for _, relays := range []int{20, 160, 600} {
			b.Run(fmt.Sprint(name, "/", relays), func(b *testing.B) {
				once := setUp(settledFleet(relays))
				for b.Loop() {
					once()
				}
			})
		}
	}
}
