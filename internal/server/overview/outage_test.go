package overview

import (
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/protocol/control"
	"github.com/steadycast/steadycast/internal/protocol/media"
	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/relay"
)

func TestAViewersOutageCountsThoughItComesBackOnAnotherSession(t *testing.T) {
	var vs Viewers
	for second, letter := range "111uu........222" { // on a session, unheard, or without a seat
		var states []relay.ViewerState
		if letter == 'u' {
			states = append(states, relay.ViewerState{Session: '1', Status: control.Status{Layer: media.NoLayer, Why: control.NoLease}})
		} else if letter != '.' {
			states = append(states, relay.ViewerState{Session: session.ID(letter)})
		}
		vs = vs.Next(time.Unix(int64(second), 0), "a", states, func(session.ID) (string, string) { return "ada", "v1" })
	}
	if v, _ := vs.One('2'); v.Stopped != 10 {
		t.Errorf("it was sent no video for %d s", v.Stopped)
	}
}
