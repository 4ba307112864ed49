package player_test

import (
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/protocol/control"
)

// A relay drains. Its heir says that it is cut off, and so is closed. The viewer's
// process then stalls for a moment, in which the old relay ends the session.
func TestAViewerWhoseHeirWasClosedStillTakesAnotherRelay(t *testing.T) {
	w := watching()
	old, heir := w.lines[0], w.lines[1]
	w.a.leaving = true
	for asked := false; !asked; w.run(tick) {
		for _, m := range w.sent {
			asked = asked || m.kind == control.KindHandover
		}
	}
	for w.b.cutOff = true; !heir.closed; {
		w.run(tick)
	}
	w.now = w.now.Add(200 * ms)
	w.Ended(w.now, old.id)
	w.a.leaving, w.b.cutOff = false, false

	w.run(time.Minute)
	before := w.decoded
	if w.run(5 * second); w.decoded == before {
		t.Errorf("all three relays have been well for a minute, and there is no picture: %+v", w.state)
	}
}
