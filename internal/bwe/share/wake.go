package share

import (
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
)

// A relay that wakes from a pause has an old tally, and reads old reports as if they were new. Its viewers may long have been
// counted elsewhere. Counted twice, they would halve the shares of a stated capacity for as long as sizes are remembered.

// waited is how long it takes to read the reports that have waited. A viewer who is still there sends another in as long again.
const waited = 250 * time.Millisecond

// waking is what a group knows of its relay's pauses.
type waking struct {
	ran, woke units.Instant
	mute      bool // it has yet to learn who is still there
}

// Wake is told the time before Heard, whose message may be the first thing that a relay reads after a pause.
// Other relays still hold the last tally after a shorter one than handover.
func (g *Group) Wake(now units.Instant) {
	w := &g.waking
	if g.configured != 0 && w.ran != 0 && now.Sub(w.ran) > handover {
		w.woke, w.mute = now, true
	}
	w.ran = now
}

// speakAgain ends the silence after a pause, or returns when it will.
func (g *Group) speakAgain(now units.Instant) units.Instant {
	w := &g.waking
	if g.Wake(now); !w.mute {
		return units.Never
	}
	if at := w.woke.Add(2 * waited); now < at {
		return at
	}
	w.mute, g.mustPublish = false, true
	g.count(now)
	return units.Never
}

// left reports whether a member who was last heard then has proved to have gone during a pause.
func (w *waking) left(heard units.Instant) bool {
	return w.woke != 0 && !w.mute && heard < w.woke.Add(waited)
}
