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

// growth is how much more room is supposed when a press has met no limit.
const growth = 1.4

// bid is a viewer's claim to a higher layer.
type bid struct {
	rate, goal units.Bitrate // to send at in this slot, or zero; and to win
	prize      Move
	spread     time.Duration // over which winners take it
	scouting   bool
	carried    units.Bitrate // by the last bid, if it passed but fell short of the goal
	// share is what got through when a bid last failed, in each kind of slot: the
	// viewer's part of what those who did not bid leave. Zero means not known.
	share [kinds]units.Bitrate
	left  units.Bitrate // share in the last slot for everyone, if that failed
	// overreached says that a bid for the best has failed. The next layer may still fit.
	overreached bool
	// heard says that it listened to the last slot for everyone, and nobody bid.
	heard bool
	// blocked says that the lowest are still waiting for room, which is then theirs.
	blocked bool
}

// place decides whether to bid in a slot, and how.
func (b *bid) place(s slot, st *Stance, crowded bool, random *rand.Rand) {
	b.goal, b.prize, b.spread, b.scouting = st.Next, Climb, 4*time.Second, true
	switch kind := s.kind(); {
	case !crowded:
		// Out of turn, neighbours who are content send no padding, so it may win
		// too much. A newcomer takes that chance to get its picture sooner.
		turn := kind == everyone || kind == some && st.Newcomer || kind != stay && st.Contested
		if st.Contested && st.Height == 0 {
			// A crowd can keep a queue standing too, and would be heard when everyone bids.
			turn = b.heard && (kind == some || kind == lowest)
		}
		if turn && b.overreached {
			b.rate, b.spread = b.goal, 0
		} else if turn {
			b.rate, b.goal, b.prize, b.spread = st.Best, st.Best, ClimbBest, 0
		}
	case kind == everyone, kind == lowest && st.Height == 0:
		if st.Newcomer && st.Height == 0 {
			b.spread /= 2 // after a failover it has ten seconds to be back
		}
		lean := press
		if kind == everyone {
			lean = nudge
		}
		if b.rate = b.goal; b.share[kind] != 0 {
			b.rate = min(b.goal, b.share[kind].Times(lean))
		} else if st.Limit != 0 {
			b.rate = min(b.goal, max(st.Limit, st.Hold).Times(1.5))
		}
	case kind == some && (st.Height == 0 || !b.blocked):
		part := s.caution() * float64(b.left-st.Hold) / float64(st.Next-st.Hold)
		if random.Float64() < part {
			b.rate, b.spread = b.goal, time.Second+time.Duration(min(part, 0.5)*float64(14*time.Second))
			if st.Unsettled && st.Height == 0 {
				b.spread /= 3
			}
		}
	}
}

// scout returns the rate of the slot's nth scout, or zero.
func (b *bid) scout(n int, sending units.Bitrate) units.Bitrate {
	switch {
	case !b.scouting:
		return 0
	case n == 0:
		return units.Bitrate(math.Sqrt(float64(sending) * float64(b.rate))) // half-way there
	}
	return b.rate
}

// scouted lowers the bid to a mere press if a scout met the link's limit.
func (b *bid) scouted(r probe.Reading, tolerance float64, crowded bool) {
	doubt := 3 * r.Error
	if crowded {
		doubt = min(1.5*r.Error, 0.5)
	}
	if r.Sent != 0 && r.Overload()-tolerance > doubt+0.15 {
		b.rate, b.scouting = min(b.rate, max(r.Delivered(), b.carried).Times(press)), false
	}
}

// settle takes the reading of the long train, and returns what it won.
func (b *bid) settle(k kind, r probe.Reading, passed, whole bool) Move {
	rate := b.rate
	b.rate, b.overreached = 0, b.overreached || b.prize == ClimbBest && !passed
	if k == everyone {
		if b.left = 0; !passed {
			b.left = r.Delivered()
		}
	}
	switch {
	case passed && whole && rate >= b.goal:
		return b.prize
	case passed && whole:
		b.share[k], b.carried = rate.Times(growth), rate
	case !passed:
		b.share[k], b.carried = r.Delivered(), 0
	}
	return None
}
