package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/protocol/session"
)

// The standby cannot have heard, so to it this is a viewer like any other, for which it asks for the camera.
func TestAViewerThatIsRevokedBehindACutDrawsNoCameraAway(t *testing.T) {
	if testkit.KnownBug(t, `watches on`) {
		return
	}
	const revoked, bystander = 0, 1
	s := newStory(t, 1, `
duration: 1m
relays: 2
links:
  mast: {capacity: 8Mbps, delay: 15ms}
  van: {capacity: 4Mbps, delay: 15ms}
cameras:
  - {name: drone, path: [mast], layers: [300kbps]}
viewers:
  - {name: crew, count: 2, path: [van], watch: {cameras: drone}, join: {at: 1s, over: 100ms}}
`)
	s.film(0)
	s.until(10 * time.Second)
	s.sunder()
	s.until(20 * time.Second)
	home := s.byAddress[s.encoders[0].Stats().Relay]
	for _, e := range slices.Clone(s.hosts[1+revoked].ends) {
		if e != nil && e.peer == home.host {
			e.far.fail(session.Refusal{Reason: session.Denied})
			e.fail(session.Refusal{})
		}
	}
	s.confine(revoked, 1-home.side) // which stands for its refusals there
	s.until(30 * time.Second)
	gap := s.longestGap(bystander, 20*time.Second)
	if gap > 700*time.Millisecond {
		t.Fatalf("another viewer had no picture for %v", gap)
	}
	if s.longestGap(revoked, 25*time.Second) < time.Second {
		t.Errorf("it watches on, and another viewer froze for %v", gap)
	}
}
