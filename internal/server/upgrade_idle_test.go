package server

import (
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/relay"
	"github.com/steadycast/steadycast/internal/transport/whip"
)

// An older relay names only its cameras that send video. This one's standby is on a newer relay, which expects it.
func TestAnOlderRelaysCameraWithNoVideoIsNotListedWithoutNATS(t *testing.T) {
	if testkit.KnownBug(t, `the list has 1 cameras: .*idle`) {
		return
	}
	peers := testifying{"newer": `{"expected": ["idle"]}`, "older": `["live"]`}
	s := &Server{life: t.Context(), peers: whip.NewDialer(peers, nil)}
	s.sample.Store(&sample{})
	later := time.Now().Add(time.Hour) // so that no loop is asked
	s.testimony.at, s.roll.at, s.roll.answer = later, later, []session.Address{"http://newer", "http://older"}
	catalogue := s.withoutBus(relay.Outlook{Isolated: true})
	if listed := catalogue.List(func(string) bool { return true }); len(listed) != 1 || listed[0].Name != "live" {
		t.Errorf("the list has %d cameras: %v", len(listed), listed)
	}
}
