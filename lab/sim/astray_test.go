package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/protocol/session"
)

// The relays all reach each other, and each side hears its own on the Bus, so nothing seems amiss to any.
func TestAPublisherThatBeginsBeyondASplitOfTheBusHasTheName(t *testing.T) {
	for seed := uint64(1); seed <= *rivalStories/2; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			r := newRivalry(t, seed, []int{4, 5, 9}[seed%3])
			r.film(0)
			r.until(8 * time.Second)
			stats := r.encoders[0].Stats()
			far := slices.DeleteFunc(slices.Clone(r.addresses), func(a session.Address) bool { return a == stats.Relay || a == stats.Standby })
			r.did("the Bus is split between %v and the rest", far)
			for _, relay := range far {
				r.byAddress[relay].busSide = 1
			}
			r.until(r.world.Now() + time.Duration(4+seed%2*10)*time.Second)
			r.film(1, far[0])
			r.shows(1, 3*time.Second, 8*time.Second)
			r.silence(1, true)
			r.shows(0, 3*time.Second, 5*time.Second)
			r.silence(1, false)
			r.shows(1, 4*time.Second, 7*time.Second)
		})
	}
}
