package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/protocol/revocation"
	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/protocol/token"
)

// revokeBehindACut has one of two viewers revoked at the camera's relay, which its standby cannot hear of.
// With elsewhere, that relay ends no session for it, as if the viewer had been on another of its side.
func revokeBehindACut(t *testing.T, revoked, bystander int, bystanderIsCutOff, elsewhere bool) *story {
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
	for viewer, id := range map[int]string{revoked: "ada", bystander: "ben"} {
		s.hosts[1+viewer].token = session.Holder{ID: id, Mark: revocation.MarkOf("sim", token.Pass{ID: id})}
	}
	s.film(0)
	s.until(10 * time.Second)
	s.sunder()
	s.until(20 * time.Second)
	home := s.byAddress[s.encoders[0].Stats().Relay]
	home.revoked = revocation.Of(revocation.Entry{Kind: revocation.Token, ID: "ada"}).Marks(token.Secrets{"sim"})
	why := session.Refusal{Reason: session.Denied}
	if elsewhere {
		why = session.Refusal{}
	}
	for _, e := range slices.Clone(s.hosts[1+revoked].ends) {
		if e != nil && e.peer == home.host {
			e.far.fail(why)
			e.fail(session.Refusal{})
		}
	}
	s.confine(revoked, 1-home.side) // which stands for its refusals there
	if bystanderIsCutOff {
		s.confine(bystander, 1-home.side)
	}
	s.until(30 * time.Second)
	return s
}

func TestAViewerThatIsRevokedBehindACutDrawsNoCameraAway(t *testing.T) {
	const revoked, bystander = 0, 1
	s := revokeBehindACut(t, revoked, bystander, false, false)
	gap := s.longestGap(bystander, 20*time.Second)
	if gap > 200*time.Millisecond {
		t.Fatalf("another viewer had no picture for %v", gap)
	}
	if s.longestGap(revoked, 25*time.Second) < time.Second {
		t.Errorf("it watches on, and another viewer froze for %v", gap)
	}
}

func TestAViewerThatWaitsBesideARevokedOneStillDrawsTheCamera(t *testing.T) {
	const revoked, bystander = 0, 1
	if gap := revokeBehindACut(t, revoked, bystander, true, false).longestGap(bystander, 20*time.Second); gap > 3*time.Second {
		t.Errorf("it had no picture for %v", gap)
	}
}

func TestAViewerThatIsRevokedBehindACutDrawsNoCameraWhoseRelayDidNotPutItOut(t *testing.T) {
	const revoked, bystander = 0, 1
	s := revokeBehindACut(t, revoked, bystander, false, true)
	gap := s.longestGap(bystander, 20*time.Second)
	if gap > 200*time.Millisecond {
		t.Fatalf("another viewer had no picture for %v", gap)
	}
	if s.longestGap(revoked, 25*time.Second) < time.Second {
		t.Errorf("it watches on, and another viewer froze for %v", gap)
	}
}
