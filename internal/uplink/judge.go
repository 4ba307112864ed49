package uplink

import (
	"math/rand/v2"

	"github.com/steadycast/steadycast/internal/probe"
	"github.com/steadycast/steadycast/internal/units"
)

const (
	// flat is the Slope that clock drift and rounding can give an idle link.
	flat = 0.005
	// plain is an overload too large to be a layer at the edge of its band.
	plain = 0.025
	// sharp is a Slope error small enough for one train to settle that a layer fits.
	sharp = 0.01
	// sure is how many errors a failure must be for one viewer to act on it alone.
	// In a crowd less will do, since each acts only by chance.
	sure = 2.5
	// fullLink is more Slope than one viewer's own padding gives a link that TCP
	// keeps full.
	fullLink = 0.10
	// besideTCP is the most Slope that a lone bid may give such a link.
	besideTCP = 0.45
)

// outcome is how a slot went for one viewer.
type outcome struct {
	probe.Reading
	kind    kind
	bidding bool
	stale   bool // the queue was there before anybody bid
	// over is by how much the link was overloaded, beyond what other traffic accounts for.
	over float64
}

// failed reports whether there was an overload of more than so many errors.
func (o outcome) failed(errors float64) bool { return o.over >= max(flat, errors*o.Error) }

// plainly reports whether all the neighbours will have seen it fail too.
func (o outcome) plainly() bool { return o.over > max(plain, 3*o.Error) }

// tolerance returns the Slope that is no failure. On a link that TCP keeps
// full, anything added goes into the queue until TCP gives way.
func (m *Member) tolerance(now units.Instant, st *Stance) float64 {
	switch bidding := m.bid.rate != 0; {
	case m.Crowded(now):
		return m.rival.tolerance(bidding)
	case !st.Contested:
		return 0
	case !bidding:
		return fullLink
	case st.Alone != 0:
		return min(besideTCP, 1.5*st.Alone+fullLink) // any more is the neighbours' bids
	}
	return besideTCP
}

// scouted takes the reading of a scout.
func (m *Member) scouted(now units.Instant, r probe.Reading, st *Stance) {
	if !m.sounding {
		if m.bid.peeking && r.Slope > 3*r.Error {
			m.company.heldBack(now, r, st)
		}
		m.bid.scouted(m.slot.kind(), r, m.tolerance(now, st), m.Crowded(now))
	} else if r.Overflow == 0 && !r.Behind && r.Error < 0.1 && r.Slope+2*r.Error < (sound-1)/2 {
		m.company.confirm(now) // a link that gives more off the beat than on it is shared
	}
}

// judge takes the reading of a slot's long train.
func (m *Member) judge(now units.Instant, r probe.Reading, st *Stance, random *rand.Rand) {
	if m.Crowded(now) {
		m.bucket.take(r)
	}
	o := m.outcome(now, r, st)
	if m.rivalled(now) && o.kind == stay && r.Slope > 0 {
		m.company.keep(now)
	}
	m.company.take(now, o, st)
	m.bid.take(o)
	if o.kind == stay {
		m.rival.stayed(r)
	}
	var chance float64
	if o.bidding {
		m.settle(now, o, st, random)
	} else {
		chance = m.chanceToYield(now, o, st)
	}
	m.reconsider(now, o, chance, st, random)
}

func (m *Member) outcome(now units.Instant, r probe.Reading, st *Stance) outcome {
	if m.stretched {
		r = spillage(r)
	}
	o := outcome{r, m.slot.kind(), m.bid.rate != 0, m.rival.queued, r.Overload() - m.tolerance(now, st)}
	switch {
	case o.bidding:
	case m.rivalled(now):
		o.over -= r.Overload() - r.Slope // TCP overflows a queue by itself
	case r.Behind && !st.Contested && !m.Crowded(now):
		o.over -= fullLink
	}
	return o
}

// settle ends a bid.
func (m *Member) settle(now units.Instant, o outcome, st *Stance, random *rand.Rand) {
	crowded, rivalled, errors := m.Crowded(now), m.rivalled(now), 1.0
	if proved := st.Proved && !crowded && !o.Behind; proved && o.Error > sharp {
		errors = 3 // a longer train has just said yes, and this one can only blur that
	} else if proved && st.Resumed {
		errors = 2 // a no by chance would cost two more slots, of the ten seconds that it has
	}
	if rivalled {
		m.rival.settle(now, o.Reading)
	}
	passed, contested := !o.failed(errors), st.Contested || rivalled
	whole := o.Length > longLength/2 && (st.Proved || o.Error < plain) || contested && o.Error < 0.2
	if whole || !passed || o.Lossy || !st.Lone {
		m.lastBid = now
	}
	if passed && (o.Lossy || o.Full && !contested) { // a queue that is full cannot rise
		if m.bid.rate = 0; o.Lossy && crowded && !contested {
			m.bid.retreat(st)
		}
		return
	}
	wins := 1
	if crowded && !rivalled {
		wins = m.yield.winsNeeded(now, st)
	}
	if won := m.bid.settle(o, passed, whole, wins, st); won != None && m.stretched {
		m.schedule(now.Add(probation), won, m.bid.spread, random)
	} else if won != None {
		m.schedule(now, won, m.bid.spread, random)
	}
}

// chanceToYield takes a slot in which the viewer did not bid.
func (m *Member) chanceToYield(now units.Instant, o outcome, st *Stance) float64 {
	switch crowded := m.Crowded(now); {
	case crowded && o.failed(1) && o.kind == stay && m.company.passed: // a keyframe, or the slot for everyone would have failed too
	case crowded && o.failed(1) && o.kind == lowest && !m.Overfull() && !m.company.heeds(now, st):
	case !crowded && o.failed(1) && !o.failed(sure):
	case o.Error > 2*sharp && !o.failed(5): // one train on so noisy a link is no ground to act on
	default:
		chance := m.yield.take(now, o, m.yield.head(now, crowded, m.rival.queued), st)
		if m.yield.overfull.slots > vain/2 && st.Height == 0 && !st.Unsettled {
			m.bid.retreat(st)
		}
		return chance
	}
	return 0
}

// reconsider decides on a move, or takes back one that the slot has shown to be wrong.
func (m *Member) reconsider(now units.Instant, o outcome, chance float64, st *Stance, random *rand.Rand) {
	switch {
	case m.move != Yield && random.Float64() < chance:
		m.schedule(now, Yield, m.yield.decide(chance, m.Crowded(now) && !st.Unsettled), random)
	case m.move == Yield && m.Crowded(now) && m.yield.needless(o):
		m.move = None
	case m.move == Climb && (m.Overfull() || o.kind == lowest && m.bid.blocked && st.Height > 0):
		m.move = None
	case m.move == Climb && m.stretched && o.plainly() && (o.kind == stay || o.kind == some): // it has failed its probation
		m.move = None
	case m.move == None && o.Overload() < max(flat/2, o.Error) && o.Error < sharp:
		m.move, m.moveAt = Keep, now
	}
}
