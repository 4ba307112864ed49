package share

import (
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
)

const (
	// A viewer on a steady link may change layer four times in changeWindow. After tooManyChanges there is no room for a climb and its fall.
	changeWindow, tooManyChanges = 5 * time.Minute, 3
	// No link counts as steady sooner than so long after a join or a change. A layer that is lost before then has failed.
	proving = 30 * time.Second
	// A member that has lost so many climbs in a row, each at once, may have a narrower link of its own.
	relapseWithin, mostRelapses = 3 * time.Second, 2
)

// changes is what a viewer remembers of its changes of layer. It does not go to the next relay, which owes it its layer at once.
type changes struct {
	at       [tooManyChanges]units.Instant // the newest first
	began    units.Instant
	climbed  units.Instant
	failed   units.Instant // when a climb of its own last did
	relapses int           // climbs in a row that were lost within relapseWithin
}

// many reports whether too many are within the window, and after some time.
func (c *changes) many(now, after units.Instant) bool {
	oldest := c.at[tooManyChanges-1]
	return oldest > after && now.Sub(oldest) < changeWindow
}

// restless reports whether the viewer's climbs keep failing.
func (c *changes) restless(now units.Instant) bool {
	return c.failed != 0 && now.Sub(c.failed) < changeWindow && c.many(now, 0)
}

// countChange notes a change of layer that the link has brought about, and not the camera or the viewer's wish.
func (m *Member) countChange(now units.Instant, in *Input) {
	c := &m.changes
	if c.began == 0 {
		c.began = now
	}
	switch {
	case in.Layer == m.layer, m.layer > in.Cap, in.Layer > m.cap, !m.needs[in.Layer].Live, !in.Needs[m.layer].Live:
		return
	case in.Layer > m.layer:
		if c.climbed = now; c.at[0] == 0 {
			return // it is only starting
		}
	default:
		if brief := c.climbed != 0 && now.Sub(c.climbed) < proving; brief && !m.allotted() || c.restless(now) {
			c.failed = now
		}
		if c.relapses++; now.Sub(c.climbed) >= relapseWithin {
			c.relapses = 0
		}
		m.restraint.fell(now)
	}
	copy(c.at[1:], c.at[:])
	c.at[0] = now
}

// spent reports whether a rate group's leftovers, and giving them back, would be more changes than the member has left.
func (m *Member) spent(now units.Instant) bool {
	return m.group.byRate && m.changes.many(now, m.changes.began.Add(proving))
}
