package viewer

import (
	"cmp"
	"time"

	"github.com/steadycast/steadycast/internal/clients/failover"
)

const (
	// A relay is told the transit if it has seen no round trip that is within misled of it.
	// In another region far less is worth telling, since frames have little time to spare.
	misled, misledAbroad = 200 * time.Millisecond, 10 * time.Millisecond
	// A transit rises by at most transitCreep at each Pong, since a queue toward the viewer is not part of it.
	transitCreep = 2 * time.Millisecond
)

// transit keeps a session that began behind a queue on the way back from taking that for distance. The relay
// reckons that frames seem a round trip older here, but the viewer's bound on the camera's clock is from before the queue.
// So it is after a failover to another region: for about a minute, the bound that was learnt at home is the better one.
type transit struct {
	least    time.Duration // on the active line: see control.Ping
	known    time.Duration // the same, or that of the line before until this one has shown its own
	quickest time.Duration // of its round trips
	abroad   bool          // it leads to another region
}

// begin takes a line that is being activated, which is told what held on the last.
func (t *transit) begin(l *failover.Line) {
	t.quickest = l.Trip
	t.tell(l)
	t.least = 0
}

// hear takes what a Pong of the active line has shown, or zero.
func (t *transit) hear(l *failover.Line, seen time.Duration) {
	if seen != 0 {
		t.least, t.quickest = min(seen, cmp.Or(t.least, seen)+transitCreep), min(l.Trip, cmp.Or(t.quickest, l.Trip))
		t.known = t.least
		t.tell(l)
	}
}

func (t *transit) tell(l *failover.Line) {
	worth := misled
	if t.abroad {
		worth = misledAbroad
	}
	if l.Grant.Transit = 0; max(t.quickest, l.Trip) > t.least+l.Grant.WayBack+worth {
		l.Grant.Transit = t.least
	}
}
