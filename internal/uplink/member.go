package uplink

import (
	"math"
	"math/rand/v2"
	"time"

	"github.com/steadycast/steadycast/internal/path"
	"github.com/steadycast/steadycast/internal/probe"
	"github.com/steadycast/steadycast/internal/units"
)

const (
	// late is how long after its time a train is still worth starting.
	late = 15 * time.Millisecond
	// humbled is how long one who soon had to give back what it won then asks for
	// no more than the fair share, so that nobody takes turns.
	humbled = 5 * time.Minute
	// sound is how far past its share on the beat a viewer scouts off it.
	sound = 1.6
	// After vain stay slots that failed, all who could step down have. The link is
	// over 85% on the base layer alone, and has no room to spare for padding.
	vain = 5
)

// Member is one viewer's part in the beat. The zero Member has seen nobody else.
type Member struct {
	slot     slot
	step     int // the next in the slot
	train    probe.Train
	running  bool
	long     bool
	sounding bool // it scouts in this slot, when nobody else does
	placed   bool // whether to bid in the slot has been decided

	company company
	rival   rival
	bid     bidder
	// overfull follows the stay slots, and starving the lowest.
	overfull, starving overload
	// A move waits for a random moment, so that neighbours do not change together.
	move   Move
	moveAt units.Instant

	climbed, humbledUntil, toldUntil units.Instant
	humbled                          int
	yieldFor                         kind
}

// Crowded reports whether others have lately been seen on this viewer's link.
func (m *Member) Crowded(now units.Instant) bool {
	return now < max(m.company.crowdedUntil, m.toldUntil)
}

// Alert reports whether a slot has lately failed, so that it takes part in all.
func (m *Member) Alert(now units.Instant) bool { return now < m.company.alertUntil }

// OffBeat reports whether a probe of the viewer's own may start now. Where others
// may be listening it waits for the slot in which a failure moves nobody down.
func (m *Member) OffBeat(now units.Instant) bool {
	return !m.Alert(now) || m.slot.kind() == some || m.slot.kind() == stay && m.step > scouts
}

// Overfull reports whether the link has no room even for the padding of the present layers.
func (m *Member) Overfull() bool { return m.overfull.slots > 0 }

// JustClimbed reports whether the viewer's layer is only moments old.
func (m *Member) JustClimbed(now units.Instant) bool { return now.Sub(m.climbed) < 4*slotLength }

// Witness reports whether the viewer has itself seen signs of a crowd.
func (m *Member) Witness(now units.Instant) bool { return now < m.company.crowdedUntil }

// Rejoin takes it as known that others are on the link.
func (m *Member) Rejoin(now units.Instant) { m.company.convince(now) }

// Belong takes it on trust. With no slot failing, the viewer need not be alert.
func (m *Member) Belong(now units.Instant) { m.toldUntil = now.Add(benefit) }

// Suspect takes it as likely, for as long as the beat needs to find out.
func (m *Member) Suspect(now units.Instant) { m.company.suspect(now) }

// Cancel drops the bid and the move in hand: the viewer's layer has changed.
func (m *Member) Cancel() {
	m.bid, m.move, m.running, m.step = bidder{}, None, false, scouts+1
	m.company.unexplained = false
}

// Interrupt stops the train in progress, if any.
func (m *Member) Interrupt(now units.Instant) { m.train.Stop(now) }

// Order returns what the pacer should do now.
func (m *Member) Order() probe.Order {
	if !m.running {
		return probe.Order{}
	}
	return m.train.Order
}

// Busy reports whether a train, a bid or a move is under way.
func (m *Member) Busy() bool { return m.running || m.bid.rate != 0 || m.move != None }

// Take learns from one report.
func (m *Member) Take(now units.Instant, samples []path.Sample, g *path.Gauge) {
	if m.running {
		m.train.Take(now, samples, g)
	}
}

// Advance returns the move to make now, if any, and when to be called again.
func (m *Member) Advance(now units.Instant, c *Clock, st *Stance, g *path.Gauge, random *rand.Rand, ids *probe.IDs) (Move, units.Instant) {
	if m.running && (m.train.Done(now) || now >= m.due(c)) {
		m.running = false
		if r := m.train.Reading(g); !m.long {
			m.scouted(now, r, st)
		} else if !math.IsInf(r.Error, 1) {
			m.judge(now, r, st, random)
		}
	}
	if current := c.slotAt(now); current != m.slot {
		m.begin(now, current, st, g, random)
	}
	if m.step == scouts && now >= m.due(c) {
		m.rival.look(g, st)
		if m.Alert(now) {
			g.Tide.Discount(now, now.Add(longLength+peekLength))
		}
	}
	if !m.placed && m.step < scouts && st.Next != 0 && m.move == None && m.entitled(st) {
		m.placed = true
		m.place(now, st, random)
	}
	for ; m.step <= scouts && now >= m.due(c); m.step++ {
		if st.Busy || now.Sub(m.due(c)) > late {
			m.bid.rate = 0
		} else if rate, length := m.plan(now, st); rate != 0 {
			m.train, m.running, m.long = probe.NewTrain(now, ids.Next(), rate, length, st.Budget), true, m.step == scouts
			m.train.Loose = m.bid.rate == 0 && !m.Alert(now)
		}
	}
	move := None
	if now >= m.moveAt {
		move, m.move = m.move, None
	}
	if move != None && move != Keep {
		m.bid, m.company.unexplained = bidder{blocked: true, full: m.bid.full}, false
		m.rival.owedUntil, m.rival.part = 0, 0
		if move != Yield {
			m.climbed = now
		} else if now.Sub(m.climbed) < remembered && !st.Unsettled {
			if now >= m.humbledUntil {
				m.humbled = 0
			}
			m.humbled, m.humbledUntil = m.humbled+1, now.Add(humbled)
		}
	}
	return move, m.due(c)
}

// begin starts a slot.
func (m *Member) begin(now units.Instant, s slot, st *Stance, g *path.Gauge, random *rand.Rand) {
	m.slot, m.step, m.bid.bid = s, 0, bid{}
	if s.kind() == everyone {
		m.bid.heard, m.company.unexplained, m.company.passed = false, false, false
	} else if s.kind() == lowest && m.bid.left != 0 {
		m.bid.lastLeft, m.bid.left = m.bid.left, 0
	}
	if !m.Alert(now) {
		m.overfull, m.starving = overload{}, overload{}
	}
	if g.Tide.Turned() && !st.Hurt {
		m.company.doubt(now)
	}
	// A bidder cannot tell its neighbours' failure from its own, so when it has
	// long had no sign of them it sits a bid out and listens. Behind a fair queue
	// only bidders feel a bid, so it also sounds the link while they are quiet.
	asking := m.company.fading(now) && !m.rival.on && random.Float64() < 0.3
	m.placed, m.sounding = asking && s.kind() == everyone, asking && s.kind() == stay
}

// place decides whether to bid in this slot, and how.
func (m *Member) place(now units.Instant, st *Stance, random *rand.Rand) {
	switch kind := m.slot.kind(); {
	case !m.Crowded(now):
		m.bid.placeAlone(kind, st)
	case st.Hurt:
		m.bid.retreat(st)
	case m.rival.on:
		if kind == some && (m.company.signs >= ample || now < m.toldUntil) && m.rival.mayBid(now, st, random) {
			m.bid.bid = bid{rate: st.Next, goal: st.Next, prize: Climb, spread: 2 * time.Second}
		}
	case kind == everyone, kind == lowest && st.Height == 0 && !m.rival.queued:
		m.bid.placeFair(m.slot, st)
	case kind == some && now >= m.humbledUntil && !m.rival.queued:
		m.bid.placeLeftover(m.slot, st, random)
	}
}

// entitled reports whether to bid at all. On a link that is over 85% only a newcomer
// on the base layer does, since that hurries those who must give way.
func (m *Member) entitled(st *Stance) bool {
	return !m.Overfull() || m.slot.kind() == lowest && st.Height == 0 && st.Unsettled && m.bid.claims[lowest].failures < futile && m.bid.claims[lowest].share != st.Hold
}

// rivalled reports whether the viewer is in a crowd that is beside TCP.
func (m *Member) rivalled(now units.Instant) bool { return m.rival.on && m.Crowded(now) }

// due returns when the next train would start.
func (m *Member) due(c *Clock) units.Instant {
	if m.step > scouts {
		return c.step(m.slot+1, 0)
	}
	return c.step(m.slot, m.step)
}

// plan returns the train for this step of the slot, if there is to be one.
func (m *Member) plan(now units.Instant, st *Stance) (units.Bitrate, time.Duration) {
	switch kind := m.slot.kind(); {
	case m.step == 0 && m.sounding:
		return m.bid.lastLeft.Times(sound), scoutLength
	case m.step < scouts && m.bid.peeking:
		return m.bid.scout(kind, m.step, st), peekLength
	case m.step < scouts:
		return m.bid.scout(kind, m.step, st), scoutLength
	case m.bid.rate != 0 && (st.Contested || m.rivalled(now)):
		return m.bid.rate, 2 * scoutLength
	case m.rivalled(now) && kind != stay:
		return 0, 0 // any padding can overflow TCP's queue
	case m.bid.rate != 0:
		return max(m.bid.rate, st.Hold), longLength
	case m.move == Climb:
		return st.Next, longLength // the room that it won is not on offer again
	case kind != stay && st.Height == 0 && (m.overfull.slots > vain || st.Hurt):
		return 0, 0
	case kind != everyone && !m.Alert(now) && !m.rivalled(now) && !(st.Wanting && m.slot.census()):
		return 0, 0
	case m.Crowded(now) && (kind == everyone || kind == some):
		// Bidders must leave a little more than 15%, or the next stay slot would undo them.
		return st.Hold, longLength
	}
	return st.Stay, longLength
}
