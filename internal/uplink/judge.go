package uplink

import (
	"math/rand/v2"
	"time"

	"github.com/steadycast/steadycast/internal/probe"
	"github.com/steadycast/steadycast/internal/units"
)

const (
	// flat is the Slope that clock drift and rounding can give an idle link.
	flat = 0.005
	// sharp is a Slope error small enough for one train to settle that a layer fits.
	sharp = 0.01
	// sure is how many errors a failure must be for one viewer to act on it alone.
	// In a crowd less will do, since each acts only by chance.
	sure = 2.5
	// fullLink is more Slope than one viewer's own padding gives a link that TCP
	// keeps full.
	fullLink = 0.10
	// besideTCP is the Slope that a lone bid may give a link that TCP keeps full.
	besideTCP = 0.45
)

// tolerance returns the Slope that is no failure. On a link that TCP keeps
// full, anything added goes into the queue until TCP gives way.
func (m *Member) tolerance(now units.Instant, st *Stance) float64 {
	switch {
	case m.rivalled(now):
		return m.rival.tolerance(m.bid.rate != 0)
	case m.Crowded(now) && m.bid.rate == 0 && m.rival.evidence > 1:
		return overrun
	case !st.Contested:
		return 0
	case m.bid.rate == 0:
		return fullLink
	}
	if st.Alone != 0 {
		return min(besideTCP, 1.5*st.Alone+fullLink)
	}
	return besideTCP
}

// scouted takes the reading of a scout.
func (m *Member) scouted(now units.Instant, r probe.Reading, st *Stance) {
	if !m.sounding {
		m.company.keep(now, m.bid.peeking && r.Slope > 3*r.Error && st.Carried > r.Delivered().Times(1.5))
		m.bid.scouted(m.slot.kind(), r, m.tolerance(now, st), m.Crowded(now))
	} else if r.Overflow == 0 && !r.Behind && r.Error < 0.1 && r.Slope+2*r.Error < (sound-1)/2 {
		m.company.confirm(now) // a link that gives more off the beat than on it is shared
	}
}

// judge takes the reading of a slot's long train.
func (m *Member) judge(now units.Instant, r probe.Reading, st *Stance, random *rand.Rand) {
	over, kind, bidding := r.Overload()-m.tolerance(now, st), m.slot.kind(), m.bid.rate != 0
	if r.Behind && !st.Contested && !bidding && !m.Crowded(now) {
		over -= fullLink
	}
	if m.rivalled(now) && !bidding {
		over = r.Slope - overrun // TCP overflows a queue by itself
		m.company.keep(now, kind == stay && r.Slope > 0)
	}
	m.company.keep(now, bidding && over > plain && st.Carried > r.Delivered().Times(1.5))
	m.company.take(now, kind, r, over, bidding, st)
	switch kind {
	case everyone:
		m.bid.full = over > max(plain, 3*r.Error)
		m.bid.heard = !bidding && r.Slope < fullLink && !r.Lossy
	case stay:
		m.rival.stayed(r)
	case lowest:
		m.bid.blocked = over > max(flat, 2*r.Error)
	}

	var chance float64
	if bidding {
		m.settle(now, r, over, st, random)
	} else {
		m.bid.overheard(kind, r)
		chance = m.chanceToYield(now, r, over, st)
	}
	switch {
	case m.move != Yield && random.Float64() < chance:
		spread := 2 * time.Second
		if !st.Unsettled && m.Crowded(now) {
			spread += time.Duration(5 * min(chance, 1) * float64(time.Second))
		}
		m.schedule(now, Yield, spread, random)
		m.yieldFor = kind
		if m.overfull.slots > 0 {
			m.yieldFor = stay
		}
	case m.move == Yield && m.Crowded(now) && over < max(flat, r.Error/2) && r.Error < 2*sharp && (m.yieldFor == stay || kind == lowest):
		m.move = None // enough have gone before it, or the trouble has passed
	case m.move == Climb && (m.overfull.slots > 0 || kind == lowest && m.bid.blocked && st.Height > 0):
		m.move = None
	case m.move == None && r.Overload() < max(flat/2, r.Error) && r.Error < sharp:
		m.move, m.moveAt = Keep, now
	}
}

// settle ends a bid whose train overloaded the link by over.
func (m *Member) settle(now units.Instant, r probe.Reading, over float64, st *Stance, random *rand.Rand) {
	contested, doubt := st.Contested || m.rivalled(now), r.Error
	if st.Proved && !m.Crowded(now) && !r.Behind && r.Error > 1.5*sharp {
		doubt = 3 * r.Error // a longer train has just said yes, and this one can only blur that
	}
	passed := over < max(flat, doubt)
	if m.rivalled(now) && r.Slope > m.rival.tolerance(true)+r.Error {
		m.rival.quietUntil = now.Add(chastened)
	}
	if passed && (r.Lossy || r.Full && !contested) {
		if m.bid.rate = 0; r.Lossy && m.Crowded(now) && !contested {
			m.bid.retreat(st)
		}
		return
	}
	whole := r.Length > longLength/2 && (st.Proved || r.Error < plain) || contested && r.Error < 0.2
	if won := m.bid.settle(m.slot.kind(), r, passed, whole, m.winsNeeded(now, st), st); won != None {
		m.schedule(now, won, m.bid.spread, random)
	}
}

// winsNeeded returns how many bids in a row must pass. One who has had to give a
// layer back wants to see that the room lasts.
func (m *Member) winsNeeded(now units.Instant, st *Stance) int {
	if now >= m.humbledUntil || !m.Crowded(now) || m.rivalled(now) {
		return 1
	}
	return 1 + min(m.humbled, 1+st.Height)
}

// chanceToYield takes a slot in which the viewer did not bid.
func (m *Member) chanceToYield(now units.Instant, r probe.Reading, over float64, st *Stance) float64 {
	err := r.Error
	// The last to have climbed are the first to give way.
	var head float64
	tenure := now.Sub(m.climbed)
	if m.Crowded(now) && tenure < remembered/2 {
		if head = 1; m.rival.queued {
			head = 3
		}
	}
	switch kind := m.slot.kind(); {
	case m.company.passed && m.Crowded(now) && over >= max(flat, err): // a keyframe, or the slot for everyone would have failed too
	case err > 2*sharp && over < 5*err: // one train on so noisy a link is no ground to act on
	case !m.Crowded(now) && over >= max(flat, err) && over < sure*err:
	// Nobody bids in a lowest slot that follows a plainly failed stay slot, so it is another.
	case kind == stay || kind == lowest && m.overfull.slots > 0 && m.overfull.plain:
		chance := m.overfull.take(over, err, st.Height, 0.04, head)
		if m.overfull.slots > vain/2 && st.Height == 0 && !st.Unsettled {
			m.bid.retreat(st)
		}
		if st.Height > 0 && !st.Unsettled && tenure < remembered/4 && m.overfull.slots > 1 {
			return max(chance, 0.5) // the link was calm until it climbed
		}
		return chance
	case kind == lowest && st.Height > 1 && (st.Unsettled || !r.Behind): // or something began before the bids did
		return m.starving.take(over, err, st.Height, 0.02, min(2*head, 3)) // it comes half as often
	}
	return 0
}

func (m *Member) schedule(now units.Instant, move Move, spread time.Duration, random *rand.Rand) {
	m.move, m.moveAt = move, now.Add(time.Duration(random.Float64()*float64(spread)))
}
