package uplink

import (
	"math/rand/v2"
	"time"

	"github.com/steadycast/steadycast/internal/bwe/path"
	"github.com/steadycast/steadycast/internal/probe"
	"github.com/steadycast/steadycast/internal/units"
)

const (
	// sound is how far past its share on the beat a viewer scouts off it.
	sound = 1.6
	// After vain stay slots that failed, all who could step down have. The link is
	// over 85% on the base layer alone, and has no room to spare for padding.
	vain = 5
)

// turn is what a member is doing in the present slot.
type turn struct {
	slot      slot
	step      int  // the next in the slot
	placed    bool // whether to bid has been decided
	sounding  bool // it scouts, when nobody else does
	stretched bool // its one train takes up the whole slot

	train         probe.Train
	running, long bool
}

// due returns when the next train would start.
func (t *turn) due(c *Clock) units.Instant {
	if t.step > scouts {
		return c.step(t.slot+1, 0)
	}
	return c.step(t.slot, t.step)
}

// begin starts a slot.
func (m *Member) begin(now units.Instant, s slot, st *Stance, g *path.Gauge, random *rand.Rand) {
	m.turn = turn{slot: s}
	m.bid.begin(s.kind())
	m.company.begin(now, s.kind(), g.Tide.Turned() && !st.Hurt)
	m.rival.begin()
	if !m.Alert(now) {
		m.yield.calm()
	}
	switch {
	case m.Crowded(now) && m.bucket.found(st):
		m.stretched = true
		m.company.keep(now)
		m.company.alert(now) // a bucket adds up only what goes on
	case m.company.fading(now) && !m.rival.on && (st.Height > 0 || !st.Unsettled) && random.Float64() < 0.3:
		// A bidder cannot tell its neighbours' failure from its own, so when it has
		// long had no sign of them it sits a bid out and listens. Behind a fair queue
		// only bidders feel a bid, so it also sounds the link while they are quiet.
		m.placed, m.sounding = s.kind() == everyone, s.kind() == stay
	}
}

// free reports whether the viewer may bid at all. On a link that is over 85% only
// a newcomer on the base layer does, since that hurries those who must give way.
func (m *Member) free(st *Stance) bool {
	return st.Next != 0 && m.move == None &&
		(!m.Overfull() || m.slot.kind() == lowest && st.Height == 0 && st.Unsettled && m.bid.claims[lowest].hopeful(st))
}

// place decides whether to bid in this slot, and how.
func (m *Member) place(now units.Instant, st *Stance, random *rand.Rand) {
	switch kind := m.slot.kind(); {
	case !m.Crowded(now):
		m.bid.placeAlone(kind, st)
	case st.Hurt:
		m.bid.retreat(st)
	case m.rival.on:
		if kind == some && m.company.sure(now) && m.rival.mayBid(now, st, random) {
			m.bid.bid = bid{rate: st.Next, goal: st.Next, prize: Climb, spread: 2 * time.Second}
		}
	case kind == everyone, kind == lowest && st.Height == 0 && !m.rival.queued:
		if m.bid.placeFair(m.slot, st); m.stretched {
			m.bid.unscouted(m.slot, st)
		}
	case kind == some && !m.yield.humbled(now) && !m.rival.queued && !m.stretched:
		m.bid.placeLeftover(m.slot, st, random)
	}
}

// play takes the slot's next step, if that can be done on time.
func (m *Member) play(now units.Instant, onTime bool, st *Stance, g *path.Gauge, ids *probe.IDs) {
	if m.stretched {
		m.step = scouts
	} else if m.step == scouts {
		if m.rival.look(g, st); m.Alert(now) {
			g.Tide.Discount(now, now.Add(longLength+peekLength))
		}
	}
	rate, length := m.plan(now, st)
	if st.Busy || !onTime {
		m.bid.rate, m.bid.owed = 0, m.bid.owed || m.bid.rate != 0 && !onTime
	} else if rate != 0 {
		if m.stretched {
			rate, length = stretch(rate, st.Wire)
		}
		m.train, m.running, m.long = probe.NewTrain(now, ids.Next(), rate, length, st.Budget), true, m.step == scouts
		m.train.Loose = m.bid.rate == 0 && !m.Alert(now)
	}
	m.step++
}

// plan returns the train for this step of the slot, or zero.
func (m *Member) plan(now units.Instant, st *Stance) (units.Bitrate, time.Duration) {
	switch {
	case m.step == 0 && m.sounding:
		return m.bid.lastLeft.Times(sound), scoutLength
	case m.step < scouts:
		return m.bid.scout(m.slot.kind(), m.step, st)
	case m.bid.rate != 0 && (st.Contested || m.rivalled(now)):
		return m.bid.rate, 2 * scoutLength
	case m.bid.rate != 0:
		return max(m.bid.rate, st.Hold), longLength
	}
	return m.padding(now, st), longLength
}

// padding returns the rate of the long train of one who does not bid, or zero.
func (m *Member) padding(now units.Instant, st *Stance) units.Bitrate {
	switch kind := m.slot.kind(); {
	case kind != stay && m.rivalled(now):
		return 0 // any padding can overflow TCP's queue
	case m.move == Climb:
		return st.Next // the room that it won is not on offer again
	case kind != stay && st.Height == 0 && (m.yield.overfull.slots > vain || st.Hurt):
		return 0
	case kind != everyone && !m.Alert(now) && !m.rivalled(now) && !(st.Wanting && m.slot.census()):
		return 0
	case m.Crowded(now) && (kind == everyone || kind == some):
		return st.Hold // bidders must leave a little more than 15%, or the next stay slot would undo them
	}
	return st.Stay
}
