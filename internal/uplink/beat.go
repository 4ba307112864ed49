// Package uplink shares one bottleneck calmly among viewers who do not know of
// each other, on relays that do not talk about it.
//
// Each of 400 viewers behind an office uplink, probing alone, finds a fast and
// idle link. So they probe together: every relay keeps the same beat, from the
// wall clock, and on it each viewer sends at the rate that its layer needs under
// the 85% rule. If no queue builds, the layers of all who share that queue fit,
// whoever they are. If one builds, exactly those behind it see it. The link
// itself does the adding up, so there is no group to find and no leader,
// and a viewer who lies in its reports misleads only its own feed.
package uplink

import (
	"time"

	"github.com/steadycast/steadycast/internal/units"
)

// Clock places the beat on one relay's monotonic clock. Relays that serve the
// same viewers must agree within about 20 ms, which a Chorus sees to.
type Clock struct{ origin units.Instant }

// Set says that the wall clock reads wall at now.
func (c *Clock) Set(now units.Instant, wall time.Time) {
	c.origin = now - units.Instant(wall.UnixNano())
}

// Count returns how many periods have passed since the wall clock's zero, and when the next begins.
func (c *Clock) Count(now units.Instant, period time.Duration) (int64, units.Instant) {
	n := now.Sub(c.origin) / period
	return int64(n), c.origin.Add((n + 1) * period)
}

// A slot has two scouts, which stop a hopeless bid before it can fill the
// queue, and then the one long train in which everybody takes part. Its length
// fits no usual frame rate or keyframe period, or the same frame would spoil the
// same train every time.
const (
	slotLength  = 1210 * time.Millisecond
	round       = slotLength * time.Duration(kinds)
	scoutEvery  = 300 * time.Millisecond
	scoutLength = 40 * time.Millisecond
	scouts      = 2
	peekLength  = 60 * time.Millisecond
	longLength  = 350 * time.Millisecond
)

// slot counts slots since the wall clock's zero.
type slot int64

// A kind of slot says who may bid for a higher layer in it. Everyone takes part
// in the first kind. The others cost padding only where that one has failed.
type kind uint8

const (
	// everyone: all who want more. It passes when the fair share has risen.
	everyone kind = iota
	// stay: nobody. If it fails, the link is over 85%, and some must step down.
	stay
	// some: a random part of those who want more, to hand out what the fair
	// share leaves over.
	some
	// lowest: those on the base layer. If it fails, the top layer makes room.
	lowest
	kinds
)

func (s slot) kind() kind { return kind(s % slot(kinds)) }

// census reports whether the slot is one of the stay slots that those below the top
// take part in unasked. A fair queue shows an overload only to the largest flows.
func (s slot) census() bool { return s%(2*slot(kinds)) == slot(stay) }

// rollCall reports whether the slot is in one of the rare rounds in which those
// who rest bid too. It hands out what leavers have left, and shows that the crowd is still there.
func (s slot) rollCall() bool { return s/slot(kinds)%16 == 0 }

// third reports whether the slot is in a round in which those who nearly won bid again.
func (s slot) third() bool { return s/slot(kinds)%3 == 0 }

// caution returns how much of the room that seems to be left is bid for in a
// slot of kind some. It varies, since a bid a little too large wins nothing.
func (s slot) caution() float64 { return [...]float64{0.8, 0.4, 1}[s/slot(kinds)%3] }

// step returns when the slot's nth train starts; the one after the scouts is the long one.
func (c *Clock) step(s slot, n int) units.Instant {
	return c.origin.Add(time.Duration(s)*slotLength + time.Duration(n)*scoutEvery)
}

func (c *Clock) slotAt(now units.Instant) slot { return slot(now.Sub(c.origin) / slotLength) }
