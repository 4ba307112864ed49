package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/protocol/control"
)

func TestOperatorsAreToldOfALinkUnderTheBaseLayer(t *testing.T) {
	const ample = "capacity: 20Mbps"
	for _, tc := range []struct {
		viewer, camera string
		blamed         bool
	}{
		{"capacity: 120kbps", ample, true},
		{"capacity: 90kbps, queue: {size: 500ms}", ample, true},
		{"capacity: 150kbps, queue: {size: 20ms, kind: policer}", ample, true},
		{"capacity: 2Mbps, steps: [{at: 5s, capacity: 120kbps}]", ample, true},
		{"capacity: 400kbps", ample, false},
		{"capacity: 5Mbps, loss: {rate: 8%}", ample, false},
		{"capacity: 5Mbps", "capacity: 5Mbps, steps: [{at: 5s, capacity: 150kbps}]", false},
		{"capacity: 5Mbps, loss: {rate: 8%}", "capacity: 5Mbps, steps: [{at: 5s, capacity: 150kbps}]", false},
	} {
		s := newStory(t, 1, fmt.Sprintf(`
duration: 45s
links:
  van: {delay: 20ms, %s}
  modem: {delay: 20ms, %s}
cameras:
  - {name: drone, path: [modem]}
viewers:
  - {name: crew, path: [van], watch: {cameras: drone}, join: {over: 0s}}`, tc.viewer, tc.camera))
		s.film(0)
		seconds := map[control.Why]int{}
		for at := 10 * time.Second; at < 40*time.Second; at += time.Second {
			s.until(at)
			for _, v := range s.relays[0].process.ViewersAt(s.relays[0].now()) {
				seconds[v.Why]++
			}
		}
		if n := seconds[control.TooSlow]; tc.blamed && n < 20 || !tc.blamed && n > 0 {
			t.Errorf("with a viewer on %s and a camera on %s, the reasons were %v", tc.viewer, tc.camera, seconds)
		}
	}
}
