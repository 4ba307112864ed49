package playout

import (
	"time"

	"github.com/steadycast/steadycast/internal/control"
	"github.com/steadycast/steadycast/internal/media"
	"github.com/steadycast/steadycast/internal/units"
)

// slack is left for the way from the gate to the application.
const slack = 4 * time.Millisecond

// Gate has the last word on which frames are shown. One Gate serves all of a
// viewer's sessions for one camera, so time cannot go back at a failover, and
// a new session need not wait to learn the clock. The zero Gate is ready to use.
type Gate struct {
	time   control.Timekeeper
	last   media.Timestamp
	lastAt units.Instant
}

// admits returns the earliest that a frame stamped t can have been captured,
// and whether it may be shown now.
func (g *Gate) admits(now units.Instant, t media.Timestamp) (captured units.Instant, ok bool) {
	captured, ok = g.time.Date(now, t)
	return captured, ok && now.Sub(captured) <= media.Deadline-slack && !g.goesBack(now, t)
}

// goesBack reports whether t is no later than the last frame shown. That one
// was fresh, so a while later the deadline alone rules out all before it, and
// a camera that has restarted its clock is not held to the old one.
func (g *Gate) goesBack(now units.Instant, t media.Timestamp) bool {
	return g.lastAt != 0 && now.Sub(g.lastAt) < 2*media.Deadline && t.Sub(g.last) <= 0
}

func (g *Gate) shown(now units.Instant, t media.Timestamp) { g.last, g.lastAt = t, now }
