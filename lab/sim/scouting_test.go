package sim

import (
	"fmt"
	"testing"
	"time"
)

// A publisher that begins while a relay is down is sent to look for a rival there. On a thin uplink every handshake costs video.
func TestAPublisherThatFindsNobodyBeyondDialsNoMoreThanAStandby(t *testing.T) {
	for seed := uint64(1); seed <= *rivalStories/4; seed++ {
		s := newStory(t, seed, fmt.Sprintf(`
duration: 1m
relays: 12
links:
  mast: {capacity: 200kbps, delay: 30ms}
  office: {capacity: 10Mbps, delay: 10ms}
cameras:
  - {name: drone, path: [mast], layers: [100kbps]}
viewers:
  - {name: crew, path: [office], watch: {cameras: drone}}
faults: [{at: 1s, do: %s, relay: %d}]
`, [...]string{"kill", "isolate"}[seed%2], seed%12))
		s.until(7 * time.Second)
		s.film(0)
		reached := map[*host]bool{}
		for s.world.Now() < 14*time.Second {
			s.until(s.world.Now() + 50*time.Millisecond)
			for _, e := range s.hosts[0].ends {
				if e != nil && e.state == open {
					reached[e.peer] = true
				}
			}
		}
		// Its first standby may not be on the relay that the camera would move to.
		if stats := s.encoders[0].Stats(); len(reached) > 3 || stats.Standby == "" {
			t.Errorf("seed %d: it opened sessions to %d relays, and says %+v", seed, len(reached), stats)
		}
	}
}
