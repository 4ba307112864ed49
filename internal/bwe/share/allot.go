package share

import (
	"cmp"
	"iter"
	"slices"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/bwe/ramp"
	"github.com/steadycast/steadycast/internal/protocol/media"
)

const (
	// Leftovers are handed out up to lowWater of the capacity, and taken back over highWater, which is still
	// under the 85% line. Errors, comings and goings fit between. Over overload there is no time to take turns.
	lowWater, highWater, overload = 0.99, 1.02, 1.1
	// A policer is measured less well, and its bucket must fill again after each ramp.
	policedLowWater = 0.95
	// A tenth of the members, or two, may change layer in a second. They are given
	// so long for it, since each waits up to another second for a keyframe.
	movesTake = 2 * time.Second
	// A newcomer has so many ramps in which to find its layer, at whatever moment.
	settlingRamps = 5
	// passedOver is how long leftovers go to others, after a viewer has failed its trial
	// or had to give some back. So nobody takes turns.
	passedOver = time.Minute
	// trialError is how much too low one member may read a ramp, and still pass its trial.
	trialError = 1.04
)

// allot gives every member the highest layer within the fair share, and some the next one.
// Those first go on trial: they pad for that layer in a ramp, which tests their own links too.
//
// Each relay works out the same list of changes from the same tallies, with the
// relays in order of address, and makes those that fall to it.
func (g *Group) allot(now units.Instant, afterRamp bool) {
	if g.configured != 0 {
		g.giveRations(now)
	}
	g.count(now)
	g.resize()
	room, d := g.divide(now), &g.total.Demand
	if d.Size == 0 && !g.byRate {
		g.link = bottleneck{Ramps: g.link.Ramps, FIFO: g.link.FIFO}
	}
	if room.Least == 0 {
		return
	}
	urgent := d.Sending > room.Most.Times(overload)
	if g.isolated {
		room.Most, urgent = g.isolatedLimits(now, room)
	}
	// Latecomers come in runs, and leftovers take a round or two to give back. So the usual slack goes first.
	room.Most -= d.Expected + min(d.Expected, room.Most.Times(highWater-lowWater))
	earlier := g.tallies.before(g.self).sum().Demand
	overfull := d.Reserved > room.Most.Times(highWater) && d.leftovers().Steps > 0
	switch {
	case overfull && g.holds() && !g.blind(): // were they to give way now, the next ramp would read too much
		g.endHold()
		g.allot(now, afterRamp)
		return
	case overfull:
		// Other relays' sums are a round old, and too high if they were made with fewer to share.
		if urgent || g.partial() || !g.grewIn(1) {
			g.takeBack(now, d.Reserved-room.Most.Times((lowWater+highWater)/2), &earlier, urgent)
		}
	case afterRamp && d.Trials.Steps > d.Rising:
		if g.judged == g.round/rounds-1 {
			g.endTrials(now, earlier.Trials.Steps)
		}
	case afterRamp && d.Trials.Steps == 0 && g.trustsItsSums():
		g.handOut(now, &earlier)
	}
	if !overfull && !g.jolted && (d.Falling == 0 || g.isolated) {
		for m := range g.pool(now) {
			if l := m.within(g.share.Least); m.agreed && l > m.next && m.past.hasCarried(m.needs[l].Wire) {
				m.next, m.moveAt = l, now.Add(m.jitter)
			}
		}
	}
	g.count(now)
}

// divide works out the fair share, and returns the capacity that belongs to the members that this relay knows of.
func (g *Group) divide(now units.Instant) ramp.Span {
	g.count(now)
	room, shares := g.room(), g.shares()
	share := room.Times(1 / shares)
	if g.isolated {
		share = g.reviewHold(now, share)
	}
	g.share = share
	if g.count(now); g.partial() {
		return room.Times(g.totalWeight() / shares)
	}
	return room
}

// partial reports whether some who are behind the bottleneck may be in no fresh tally. Ramps then measure the fair share, and not the capacity.
func (g *Group) partial() bool { return g.isolated || g.byRate }

// perHead reports whether there is no telling how many they are. The group's capacity is then that of one share.
func (g *Group) perHead() bool { return g.byRate || g.uncounted() }

// shares returns how many the capacity is shared by.
func (g *Group) shares() float64 {
	if g.perHead() {
		return 1
	}
	// Tallies name nobody, so a viewer between two relays is in neither's. Its share is not given away at once.
	return float64(max(g.total.Demand.Size+g.unremembered(), slices.Max(g.sizes[:]), 1))
}

// unremembered returns how many are failing over to a site that this relay has only just come to know. Each
// relay counts its own a round before it hears of the others', and would give them all of a stated capacity.
func (g *Group) unremembered() int {
	if g.configured != 0 && slices.Min(g.sizes[:]) == 0 {
		return g.total.Coming
	}
	return 0
}

// grewIn reports whether over a tenth of the members have come in the last so many rounds.
func (g *Group) grewIn(rounds int64) bool {
	return 10*g.sizes[(g.round-rounds)%int64(len(g.sizes))] < 9*g.total.Demand.Size
}

// trustsItsSums reports whether the group knows its capacity and all its members, and a ramp could test a trial.
func (g *Group) trustsItsSums() bool {
	forming := g.byRate && g.grewIn(rounds)
	return g.link.Capacity.Outlier == 0 && !g.isolated && !g.total.Lagging && !forming && !g.unproven()
}

// pool returns this relay's members who count in the sums.
func (g *Group) pool(now units.Instant) iter.Seq[*Member] {
	return func(yield func(*Member) bool) {
		for m := range g.each {
			if m.present(now) && m.pooled() && !yield(m) {
				return
			}
		}
	}
}

// handOut puts those who have least on trial for the next layer.
func (g *Group) handOut(now units.Instant, earlier *demand) {
	fill := lowWater
	if g.link.Policed && !g.obeysOperator() {
		fill = policedLowWater
	}
	spare := g.share.Least.Times(fill*g.totalWeight()) - g.total.Demand.Reserved - g.total.Demand.Expected
	for l := media.Base + 1; l < media.MaxLayers; l++ {
		left := spare - earlier.Wants[l].Rate
		for m := range g.pool(now) {
			if step, ok := m.wants(now, g.share.Least); ok && m.needs.Above(m.next) == l && step.Rate <= left {
				m.trial, left = l, left-step.Rate
			}
		}
		spare -= g.total.Demand.Wants[l].Rate
	}
}

// endTrials gives their layer to those whom the last ramp found room for.
func (g *Group) endTrials(now units.Instant, place int) {
	for m := range g.pool(now) {
		switch p := &m.last; {
		case m.trial == media.Base:
			continue
		case p.number != g.round/rounds-1 || p.layer != m.trial: // it was not put to the test
		case m.agreed && (!p.Full || m.fitsIn(m.trial, p.Level.Times(p.weight*trialError))):
			m.next, m.moveAt, m.raisedAt = m.trial, g.moment(now, m, place), now
		default:
			m.passedOverUntil = now.Add(passedOver)
		}
		m.trial, place = media.Base, place+1
	}
}

// takeBack ends trials, and then lowers those who have most, and of them those who got it last.
func (g *Group) takeBack(now units.Instant, excess units.Bitrate, earlier *demand, urgent bool) {
	d := &g.total.Demand
	slices.SortStableFunc(g.members, func(m, n *Member) int { return cmp.Compare(n.raisedAt, m.raisedAt) })
	left := excess - earlier.Trials.Rate
	for m := range g.pool(now) {
		if step, ok := m.trying(g.share.Least); ok && left > 0 {
			m.trial, m.next, left = media.Base, m.fair, left-step.Rate
		}
	}
	excess -= d.Trials.Rate
	place := d.Falling
	for l := media.Layer(media.MaxLayers - 1); l > media.Base; l-- {
		left, at := excess-earlier.Surplus[l].Rate, place+earlier.Surplus[l].Steps
		for m := range g.pool(now) {
			if step, ok := m.surplus(g.share.Most); ok && m.next == l && left > 0 {
				m.next, m.moveAt, m.passedOverUntil = m.needs.Highest(l-1), g.moment(now, m, at), now.Add(passedOver)
				if left, at = left-step.Rate, at+1; urgent {
					m.moveAt = now.Add(m.jitter)
				}
				if g.holds() { // its level was read with more on the link
					g.link.Capacity.Unsettle()
				}
			}
		}
		excess, place = excess-d.Surplus[l].Rate, place+d.Surplus[l].Steps
	}
}

// moment returns when the member with a place in a list of changes is to make its own.
func (g *Group) moment(now units.Instant, m *Member, place int) units.Instant {
	if m.ramps <= settlingRamps && m.countedFrom == 0 {
		return now.Add(m.jitter)
	}
	if g.isolated {
		return now.Add(g.turn(place))
	}
	return now.Add(movesTake * time.Duration(place) / time.Duration(max(2, g.total.Demand.Size/10)))
}

// pace returns the time from one change of layer to the next, in a crowd of some size.
func pace(size int) time.Duration { return movesTake / time.Duration(max(2, size/10)) }

// planned returns the layer that room is reserved for, given the fair share.
func (m *Member) planned(share units.Bitrate) media.Layer {
	return min(max(m.next, m.trial, m.within(share)), m.cap)
}

// padsFor returns the layer that a ramp is to find room for. If GCC has just taken one away, the fair share may be out of date.
// But one that keeps losing it must pad that far, or it would never meet a limit of its own, and be given the layer again.
func (m *Member) padsFor(share units.Bitrate) media.Layer {
	if m.demoted && m.changes.relapses < mostRelapses {
		return m.layer
	}
	return max(m.layer, m.planned(share))
}

// trying returns the step that the member has been promised out of the leftovers, and has yet to take.
func (m *Member) trying(share units.Bitrate) (upgrades, bool) {
	l, has := m.planned(share), max(m.fair, m.within(share))
	return upgrades{1, m.edge(l) - m.edge(has)}, l > has
}

// surplus returns the step by which its layer is over the fair share.
func (m *Member) surplus(share units.Bitrate) (upgrades, bool) {
	below := m.needs.Highest(max(m.next-1, media.Base))
	return upgrades{1, m.edge(m.next) - m.edge(below)}, below < m.next && m.next <= m.cap && !m.fitsIn(m.next, share)
}

// wants returns the step to its next layer, if leftovers may go to that now.
func (m *Member) wants(now units.Instant, share units.Bitrate) (upgrades, bool) {
	l := m.needs.Above(m.next)
	if !m.mayTake(l) || m.planned(share) != m.next || !m.agreed || now < m.passedOverUntil || m.spent(now) {
		return upgrades{}, false
	}
	return upgrades{1, m.edge(l) - m.edge(m.next)}, true
}
