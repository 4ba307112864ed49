package server

import (
	"slices"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/relay"
	"github.com/steadycast/steadycast/internal/transport/whip"
)

// An idle camera's standby is on a relay that expects it. Only its own relay can say that it sends no video.
func TestAListIsCompleteOnlyIfEveryPeersAnswerCanBeRead(t *testing.T) {
	for answer, readable := range map[string]bool{`{"here": ["live"], "idle": ["idle"]}`: true, `["live"]`: false} {
		s := &Server{life: t.Context(), peers: whip.NewDialer(testifying{"standby": `{"expected": ["idle"]}`, "home": answer}, nil)}
		s.sample.Store(&sample{})
		later := time.Now().Add(time.Hour) // so that no loop is asked
		s.testimony.at, s.roll.at, s.roll.answer = later, later, []session.Address{"http://standby", "http://home"}
		o := s.withoutBus(relay.Outlook{Isolated: true, Census: relay.Census{Unaccounted: s.roll.answer}})
		if o.Census.Complete() != readable || slices.Contains(o.Unreached, "http://home") == readable {
			t.Errorf("after %s it is complete: %v, and names %v as unreached", answer, o.Census.Complete(), o.Unreached)
		}
		if listed := o.List(func(string) bool { return true }); o.Census.Complete() && (len(listed) != 1 || listed[0].Name != "live") {
			t.Errorf("the list has %d cameras: %v", len(listed), listed)
		}
	}
}
