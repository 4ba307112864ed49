package path

import (
	"math"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
)

const (
	// A queue is judged once it has stood for tiltSeen, and until tiltMemory.
	tiltSeen, tiltMemory = 300 * time.Millisecond, 10 * time.Second
	// The least round trip takes up to floorFound to find, since a packet must arrive just as a report is due.
	floorFound = 2 * time.Second
	// floorCreep follows a longer route, far more slowly than rttCreep.
	floorCreep = 5000
)

// tilt follows a queue that may be the phantom of a pause shorter than the round trip.
type tilt struct {
	// floor is the least round trip until a second or two ago, before a pause can have shortened it.
	// It is followed by latest, and that by next.
	floor, latest, next time.Duration
	nextAt              units.Instant
	calmAt              units.Instant // when there was last no queue
	lowest              time.Duration // the least since
}

// untilt notices a pause that is too short for Rebase. What that adds to the way there it takes from the way back,
// so a queue comes to stay just as the round trip becomes shorter than ever, by as much. A real one leaves that alone.
func (g *Gauge) untilt(now units.Instant) {
	t, margin := &g.tilt, g.Margin()
	if g.Queue < margin {
		t.calm(now, g.RTT)
		return
	}
	t.lowest = min(t.lowest, g.Queue)
	shortened := t.floor - g.RTT
	if g.RTT == 0 && t.floor > margin { // it could shorten no further
		shortened = max(shortened, t.lowest)
	}
	if stood := now.Sub(t.calmAt); stood > tiltSeen && stood < tiltMemory && shortened >= margin && (t.lowest-shortened).Abs() < margin/2 {
		g.least, g.RTT, t.calmAt = g.least+t.lowest, t.floor, 0
	}
}

func (t *tilt) calm(now units.Instant, rtt time.Duration) {
	t.calmAt, t.lowest = now, math.MaxInt64
	if t.nextAt == 0 {
		t.next, t.nextAt = rtt, now.Add(floorFound)
	}
	if now >= t.nextAt {
		t.floor, t.next, t.nextAt = t.latest, t.next+time.Second/floorCreep, now.Add(time.Second)
		t.latest = t.next
	}
	t.next = min(t.next, rtt)
}
