package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/protocol/control"
	"github.com/steadycast/steadycast/internal/protocol/media"
)

func TestOperatorsAreNotToldOfAPictureThatTheViewerLacks(t *testing.T) {
	for _, rate := range []string{"60kbps", "150kbps", "250kbps"} {
		for _, queue := range []string{"5ms", "20ms", "300ms", "20ms, kind: policer"} {
			s := newStory(t, 1, fmt.Sprintf(`
duration: 90s
links:
  van: {capacity: 2Mbps, delay: 10ms, queue: {size: %s}, steps: [{at: 20s, capacity: %s}]}
cameras:
  - {name: drone}
viewers:
  - {name: crew, path: [van], watch: {cameras: drone}, join: {over: 0s}}`, queue, rate))
			s.film(0)
			var wrong []time.Duration
			for at := 5 * time.Second; at < 80*time.Second; at += time.Second {
				s.until(at)
				dark := at-s.shown[0][len(s.shown[0])-1].at > 2*time.Second
				for _, v := range s.relays[0].process.ViewersAt(s.relays[0].now()) {
					said := v.Layer == media.NoLayer || v.Broken && (v.Why == control.Undelivered || v.Why == control.TooSlow)
					if dark && !said || at <= 20*time.Second && said {
						wrong = append(wrong, at)
					}
				}
			}
			if len(wrong) > 0 {
				t.Errorf("on %s with a queue of %s, the relay was wrong at %v", rate, queue, wrong)
			}
		}
	}
}

// On such links a viewer's request for a keyframe often crosses one that then comes too late.
func TestOperatorsAreToldOfAnOutageFromItsStartToItsEnd(t *testing.T) {
	for seed := uint64(1); seed <= 6; seed++ {
		for _, delay := range []string{"10ms", "80ms"} {
			s := newStory(t, seed, fmt.Sprintf(`
duration: 100s
links:
  van: {capacity: 2Mbps, delay: %s, queue: {size: 5ms}, steps: [{at: 20s, capacity: 150kbps}, {at: 60s, capacity: 2Mbps}]}
cameras:
  - {name: drone, layers: [300kbps]}
viewers:
  - {name: crew, path: [van], watch: {cameras: drone}, join: {over: 0s}}`, delay))
			s.film(0)
			var darkAt time.Duration
			for at := 20 * time.Second; at < 100*time.Second; at += 100 * time.Millisecond {
				s.until(at)
				waited := at - s.shown[0][len(s.shown[0])-1].at
				if waited > 100*time.Millisecond {
					darkAt = at
				}
				for _, v := range s.relays[0].process.ViewersAt(s.relays[0].now()) {
					if said := v.Layer == media.NoLayer || v.Broken; waited > 2*time.Second && !said || at-darkAt > 3500*time.Millisecond && at > 60*time.Second && said {
						t.Fatalf("seed %d, %s away: at %v the last frame is %v old, and operators are told %q", seed, delay, at, waited, v.Why)
					}
				}
			}
		}
	}
}
