package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"
)

// No handshake behind that queue is quick enough, so the viewer must have dialled its next standby through it.
func TestASecondLossBesideAnUploadIsOverInTime(t *testing.T) {
	t.Parallel()
	const faults = "{at: 22s, do: kill, relay: busiest}, {at: 30s, do: kill, relay: busiest}"
	var longest time.Duration
	for seed := uint64(1); seed <= 10; seed++ {
		s := newStory(t, seed, strings.Replace(fmt.Sprintf(uploadScenario, 500*time.Millisecond, uploadBegins, byUDP, time.Second, faults), "relays: 2", "relays: 4", 1))
		s.film(0)
		s.until(40 * time.Second)
		longest = max(longest, s.longestGap(0, 30*time.Second))
	}
	if longest > 8*time.Second {
		t.Errorf("it stayed dark for %v", longest)
	} else if longest > 3*time.Second {
		t.Errorf("the second loss stopped the picture for %v", longest)
	}
}

func TestACrowdBesideAnUploadHasItsStandbysForASecondLoss(t *testing.T) {
	t.Parallel()
	const viewers, faults = 15, "{at: 22s, do: kill, relay: busiest}, {at: 30s, do: kill, relay: busiest}"
	office := strings.NewReplacer("relays: 2", "relays: 4", "capacity: 2Mbps", "shared: true, capacity: 50Mbps")
	for _, queue := range []time.Duration{300 * time.Millisecond, time.Second} {
		for seed := uint64(1); seed <= 2; seed++ {
			s := newStory(t, seed, office.Replace(fmt.Sprintf(uploadScenario, queue, uploadBegins, fmt.Sprintf("count: %d,", viewers), time.Second, faults)))
			s.film(0)
			s.until(40 * time.Second)
			for v := range viewers {
				if gap := s.longestGap(v, 30*time.Second); gap > 3*time.Second {
					t.Errorf("seed %d: behind %v, the second loss stopped viewer %d for %v", seed, queue, v, gap)
				}
			}
		}
	}
}
