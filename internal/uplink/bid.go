package uplink

import (
	"math"
	"math/rand/v2"
	"time"

	"github.com/steadycast/steadycast/internal/probe"
	"github.com/steadycast/steadycast/internal/units"
)

// press is how far past its share a viewer goes when it cannot have the next
// layer. That is enough for its neighbours to notice, and too little to harm them.
// Where nobody is meant to give way, a nudge will do.
const press, nudge = 1.15, 1.08

// bid is a viewer's try for a higher layer, in one slot.
type bid struct {
	rate, goal units.Bitrate // to send at, or zero; and to win
	prize      Move
	spread     time.Duration // over which winners take it
	scouting   bool
	peeking    bool // it goes no further than the first scout, unless that finds room
}

// bidder decides a viewer's bids, by how its bids on this layer have gone.
type bidder struct {
	bid
	claims  [kinds]claim
	carried units.Bitrate // by the last bid, if it passed but fell short of the goal
	// left is the viewer's share in this round's slot for everyone, if that plainly
	// failed. lastLeft outlasts the round, and refused is what it was when a bid for
	// the leftovers fell far short.
	left, lastLeft, refused units.Bitrate
	// full says that the last slot for everyone plainly failed.
	full bool
	// overreached says that a bid for the best has failed. The next layer may still fit.
	overreached bool
	// owed says that the relay's own lateness spoilt the last bid, so that its turn is not used up.
	owed bool
	// heard says that it listened to the last slot for everyone, and nobody bid.
	heard bool
	// blocked says that the lowest are still waiting for room, which is then theirs.
	blocked bool
}

// begin starts a slot.
func (b *bidder) begin(k kind) {
	if b.bid = (bid{}); k == everyone {
		b.heard = false
	} else if k == lowest && b.left != 0 {
		b.lastLeft, b.left = b.left, 0
	}
}

// placeAlone bids for one who knows of no neighbours, and has proved its own link.
func (b *bidder) placeAlone(k kind, st *Stance) {
	// Out of turn, neighbours who are content send no padding, so it may win
	// too much. A newcomer takes that chance to get its picture sooner.
	turn := k == everyone || st.Newcomer && (k == some || k == lowest && st.Resumed) || k != stay && (st.Contested || b.owed)
	if st.Contested && st.Height == 0 && !st.Seasoned {
		// A crowd can keep a queue standing too, and would be heard when everyone bids.
		turn = b.heard && (k == some || k == lowest)
	}
	if turn && b.overreached {
		b.bid = bid{rate: st.Next, goal: st.Next, prize: Climb, scouting: true}
	} else if turn {
		b.bid = bid{rate: st.Best, goal: st.Best, prize: ClimbBest, scouting: true}
	}
}

// placeFair bids for the fair share, in a slot for everyone or for the lowest.
func (b *bidder) placeFair(s slot, st *Stance) {
	b.bid = bid{rate: st.Next, goal: st.Next, prize: Climb, spread: 4 * time.Second, scouting: true}
	if st.Newcomer && st.Height == 0 {
		b.spread /= 2 // after a failover it has ten seconds to be back
	}
	watched := everyone // where it would first notice more room
	if st.Height == 0 {
		watched = lowest
	}
	waiting := st.Unsettled && st.Height == 0 && st.Carried > 2*st.Hold // for the top layer to hear it
	switch resting := b.claims[watched].resting(s, b.goal) && !waiting; {
	case st.Granted && !b.overreached && s.kind() == everyone:
		b.rate, b.goal, b.prize = st.Best, st.Best, ClimbBest
	case resting && s.kind() == watched:
		b.peeking = true
	case resting:
		b.rate = 0
	default:
		b.rate = min(b.goal, b.reach(s.kind(), watched, st))
	}
}

// reach returns how far to go in a slot of kind k.
func (b *bidder) reach(k, watched kind, st *Stance) units.Bitrate {
	switch share, best := b.claims[k].share, b.claims[watched].share; {
	case b.claims[watched].openings > 0, k == lowest && st.Unsettled && share > st.Hold.Times(1.5):
		return st.Next // there may well be room, and the scouts will say
	case best > share: // the top layer heeds a lowest slot sooner if this one failed too
		return best.Times(press)
	case share != 0 && k == lowest:
		return share.Times(press)
	case share != 0:
		return share.Times(nudge)
	case b.full && k == everyone:
		return st.Hold.Times(press)
	case st.Limit != 0:
		return max(st.Limit, st.Hold).Times(1.5)
	}
	return st.Next
}

// unscouted bounds a bid that no scout can go ahead of.
func (b *bidder) unscouted(s slot, st *Stance) {
	if b.peeking && !s.third() {
		b.rate = 0
	}
	b.rate = min(b.rate, max(b.claims[s.kind()].share.Times(press), 2*b.carried, st.Hold.Times(1.5)))
}

// placeLeftover bids for what the fair share leaves, with such a chance that all
// who do will about fill it.
func (b *bidder) placeLeftover(s slot, st *Stance, random *rand.Rand) {
	part := s.caution() * float64(b.left-st.Hold) / float64(st.Next-st.Hold)
	if st.Height == 0 && b.claims[lowest].passes > 0 {
		part = 1 // there seems to be room for all of the lowest
	}
	if st.Height > 0 && b.blocked || b.left <= b.refused.Times(1.2) || random.Float64() >= part {
		return
	}
	b.bid = bid{rate: st.Next, goal: st.Next, prize: Climb, scouting: true}
	if b.spread = time.Second + time.Duration(min(part, 0.5)*float64(14*time.Second)); st.Height == 0 {
		b.spread /= 3
	}
}

// scout returns the slot's nth scout, or zero.
func (b *bidder) scout(k kind, n int, st *Stance) (units.Bitrate, time.Duration) {
	switch {
	case !b.scouting:
		return 0, 0
	case b.peeking:
		return peek * max(b.claims[k].share, st.Hold), peekLength
	case n == 0: // half-way there
		return units.Bitrate(math.Sqrt(float64(max(st.Wire, b.carried)) * float64(b.rate))), scoutLength
	}
	return b.rate, scoutLength
}

// scouted lowers the bid to a mere press if a scout met the link's limit.
func (b *bidder) scouted(k kind, r probe.Reading, tolerance float64, crowded bool) {
	doubt := 3 * r.Error
	if crowded {
		doubt = min(1.5*r.Error, 0.5)
	}
	switch c := &b.claims[k]; {
	case b.peeking:
		if k == lowest && r.Overload()+r.Error < 0.15 && !r.Lossy && !r.Behind {
			c.openings = 1 // the lowest must be up before the rest have taken the room
		}
		if !c.peeked(r.Overload() > max(0.2, min(r.Error, 0.5)) || r.Lossy || r.Behind, b.goal) {
			b.rate = 0
		}
		b.peeking = false
	case r.Sent != 0 && r.Overload()-tolerance > doubt+0.15:
		b.rate, b.scouting = min(b.rate, max(r.Delivered(), b.carried).Times(press)), false
	}
}

// take learns from any slot, whether or not the viewer bid in it.
func (b *bidder) take(o outcome) {
	switch o.kind {
	case everyone:
		b.full, b.heard = o.plainly(), !o.bidding && o.Slope < fullLink && !o.Lossy
	case lowest:
		b.blocked = o.failed(2)
	}
	if c := &b.claims[o.kind]; !o.bidding && c.failures < futile {
		c.share = c.share.Times(min(1, press/(1+max(o.Overload(), 0)))) // had it bid, it would have got that much less
	}
}

// settle ends a bid, and returns what it won. A viewer may have to win several slots in a row.
func (b *bidder) settle(o outcome, passed, whole bool, wins int, st *Stance) Move {
	rate, c := b.rate, &b.claims[o.kind]
	b.owed = b.owed && passed && !whole
	b.rate, b.overreached = 0, b.overreached || b.prize == ClimbBest && !passed
	switch {
	case passed && whole:
		roomy := o.kind == lowest && o.Error < sharp && c.share > st.Hold.Times(1.5)
		c.passed(rate, b.goal, roomy || st.Unsettled || o.Error < flat || c.openings > 0)
		if b.carried = rate; rate >= b.goal && c.wins >= wins {
			return b.prize
		}
	case !passed:
		c.failed(o.Delivered())
		b.carried = 0
		if o.kind == everyone && o.plainly() { // so all who must pad for the leftovers will
			b.left = c.share.Times(1 - min(o.Error, 1))
		} else if o.kind == some && c.share.Times(press) < b.goal {
			b.refused = b.left
		}
	}
	return None
}

// retreat starts again from what the viewer has, after bids may have done harm.
func (b *bidder) retreat(st *Stance) {
	for k := range b.claims {
		b.claims[k].failed(st.Hold)
	}
	b.left, b.carried = 0, 0
}
