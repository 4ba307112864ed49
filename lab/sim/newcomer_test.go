package sim

import (
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/cluster/placement"
)

// Until its video flows, a camera's session is not what a drain waits for. Nor has it been told of any other relay.
func TestADrainHandsOverACameraThatHasJustConnected(t *testing.T) {
	s := newStory(t, 1, `
duration: 1m
relays: 3
links:
  mast: {capacity: 8Mbps, delay: 30ms}
  office: {capacity: 10Mbps, delay: 15ms}
cameras:
  - {name: drone, path: [mast], layers: [300kbps]}
viewers:
  - {name: crew, path: [office], watch: {cameras: drone}, join: {at: 8s, over: 1s}}
`)
	home := placement.Order(s.scenario.Cameras[0].Name, s.addresses)[0]
	s.film(0, home)
	for stats := s.encoders[0].Stats; stats().Standby == "" && stats().Relay == "" && s.world.Now() < 3*time.Second; {
		s.until(s.world.Now() + time.Millisecond)
	}
	s.byAddress[home].drain()
	s.until(15 * time.Second)
	if gap := s.longestGap(0, 12*time.Second); gap > time.Second || s.byAddress[home].process != nil {
		t.Errorf("no picture for %v; the camera says %+v", gap, s.encoders[0].Stats())
	}
}
