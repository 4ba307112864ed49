package share

import (
	"math/rand/v2"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/bwe/ramp"
	"github.com/steadycast/steadycast/internal/protocol/media"
)

// Neighbours who have not found each other each find room alone, and take it from one another, again and again. To
// wait out five minutes would stop that, and keep a link that has really recovered on a low layer. So a restless viewer climbs
// only by what it reads while everybody pads. A link that has grown shows its room then too, and a neighbour's share does not.

// unreadFor is how long a viewer is held without a reading: two of everybody's ramps.
const unreadFor = 5 * ramp.Period

// restraint is what holds a restless viewer.
type restraint struct {
	held    bool        // at the last decision
	allowed media.Layer // by the ramps since it last lost a layer
	last    room        // the newest of them
	told    units.Instant
	// policed says that a ramp has ever met a policer. One that has not may only have missed it.
	policed bool
	// unqueued says that its link has ever seemed to drop packets with no queue. A queue would have shown it its neighbours.
	unqueued bool
	// contradicted is when a ramp last found no room for a layer that the viewer's own probes had.
	contradicted units.Instant
}

// room is a reading, and the rate that it shows beyond doubt, if any.
type room struct {
	ramp.Reading
	sure units.Bitrate
}

func (r *restraint) fell(now units.Instant) { r.allowed, r.last, r.told = media.Base, room{}, now }

// contested reports whether there is a sign of neighbours, and not only of a link that comes and goes.
func (r *restraint) contested(now units.Instant) bool {
	return r.contradicted != 0 && now.Sub(r.contradicted) < changeWindow
}

// needsRestraint reports whether the viewer is restless, no group has its measure, and ramps can tell it something.
func (m *Member) needsRestraint(now units.Instant, in *Input) bool {
	r := &m.restraint
	private := m.sharing.limit != 0 && !m.policer.Found() // behind a policer, two readings are often alike by chance
	if !m.changes.restless(now) || m.addressed() || m.allotted() || private || max(m.layer, r.allowed) >= m.needs.Highest(m.cap) {
		return false
	}
	if m.established() && !r.policed && !m.policer.Found() {
		return false // it has found its crowd, and behind a queue its readings are good enough
	}
	if !r.unqueued && !r.contested(now) {
		return false // most likely it is a link of its own that comes and goes, and must be followed at once
	}
	return now.Sub(r.told) < unreadFor && m.canRamp(now, in) && !m.misled(now, in.Gauge) && !in.Elastic && !in.Gauge.Tide.Running
}

// restrain keeps a restless viewer to the layer that ramps have allowed. If it is contested, it goes on looking for its neighbours.
func (m *Member) restrain(now units.Instant, in *Input) {
	r, c := &m.restraint, &m.sharing
	r.unqueued = r.unqueued || in.Policed || m.policer.Found()
	if r.held = m.needsRestraint(now, in); !r.held {
		return
	}
	most, looking := max(m.layer, r.allowed), r.contested(now) && !c.known()
	if m.fair, m.next = min(m.fair, most), min(m.next, most); looking || !c.suspected() {
		m.fair, m.next = most, most
	}
	if looking {
		c.rampsLeft = max(c.rampsLeft, 2)
	}
}

// padsThrough reports whether the viewer has a use for all of the newest ramp, and not only for its own layer's part.
func (m *Member) padsThrough() bool {
	return m.sharing.suspected() || m.restraint.held && everybodys(m.ramp.Number)
}

// weighRoom takes the reading of one of everybody's ramps.
func (m *Member) weighRoom(now units.Instant, read ramp.Reading, in *Input, random *rand.Rand) {
	r, before := &m.restraint, m.restraint.last
	if read.Level == 0 || !m.padsThrough() {
		return
	}
	if read.Full || m.within(read.Level) > m.layer { // or it was cut short
		r.told = now
	}
	r.last, r.policed = m.roomIn(read, in), r.policed || m.policer.Found()
	if m.addressed() || !m.changes.restless(now) && !m.sharing.known() {
		return
	}
	if read.Full && m.within(in.Own) > m.within(read.Rate().Times(ramp.WideMargin)) {
		r.contradicted = now
	}
	m.policer.Grow(min(before.Level, read.Level))
	share := m.shareBy(&before, &r.last)
	if !r.contested(now) {
		share = max(share, r.last.sure)
	}
	r.allowed = m.within(share)
	if r.held && m.sharing.known() && r.allowed > max(m.fair, m.next) && m.fitsIn(r.allowed, m.policer.Bounds(share).Least) {
		m.move(now, r.allowed, random)
	}
}

func (m *Member) roomIn(r ramp.Reading, in *Input) room {
	switch {
	case !r.Full && r.Level >= m.edge(m.cap):
		return room{r, r.Level}
	case r.Full && in.Limited && ramp.Same(r.Rate(), in.Own): // it ends there for the viewer's own probes too
		return room{r, max(r.Rate(), in.Own)}
	}
	return room{Reading: r}
}

// shareBy returns the share that two readings in a row show. It mostly takes both, since some
// neighbours sit out every other ramp, and behind a policer it takes the mean of many.
func (m *Member) shareBy(a, b *room) units.Bitrate {
	const exact = 1.025 // a policer is read so well only if it has no other flow
	both, sure := min(a.Level, b.Level), min(a.sure, b.sure)
	least, most := min(a.Rate(), b.Rate()), max(a.Rate(), b.Rate())
	switch {
	case !m.restraint.policed:
		return max(both, b.sure)
	case !m.policer.Found(), a.Full && b.Full && most < least.Times(exact) && max(a.Level, b.Level) < both.Times(exact):
		return max(sure, least)
	}
	return max(sure, m.policer.RateAt(both))
}
