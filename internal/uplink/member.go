package uplink

import (
	"math"
	"math/rand/v2"
	"time"

	"github.com/steadycast/steadycast/internal/path"
	"github.com/steadycast/steadycast/internal/probe"
	"github.com/steadycast/steadycast/internal/units"
)

// Stance is where one viewer stands.
type Stance struct {
	Height int           // how many layers it could step down
	Wire   units.Bitrate // what it is sending
	// The capacity that its layer needs to be kept, and to have been taken.
	// Both are zero if it is to send no padding for that.
	Stay, Hold units.Bitrate
	// What the next layer needs, and the best that its own link has proved.
	// Both are zero if it wants no more.
	Next, Best units.Bitrate
	Limit      units.Bitrate // where its link was last found full, or zero
	Proved     bool          // its own link has just passed a probe for Best
	Roomy      bool          // it is on the base layer of a link that has carried far more
	Wanting    bool          // there is a higher layer, whether or not it may bid for it
	Standing   bool          // a queue has lately stood on its link
	Stood      bool          // and did so in the last moments
	Unsettled  bool          // it is still owed its first good picture
	Newcomer   bool          // it has only just begun to watch, or to recover
	Contested  bool          // something keeps a queue standing on its link
	Busy       bool          // it cannot send a train now
	Budget     time.Duration
}

// Move is what a viewer is to do.
type Move uint8

// The moves.
const (
	None      Move = iota
	Keep           // its layer has just been shown to fit
	Climb          // to the next layer
	ClimbBest      // to the best
	Yield          // one layer
)

const (
	// late is how long after its time a train is still worth starting.
	late = 15 * time.Millisecond
	// flat is the Slope that clock drift and rounding can give an idle link.
	flat = 0.005
	// humbled is as long as it takes for a change of layer to be forgotten.
	humbled = 5 * time.Minute
	// sharp is a Slope error small enough for one train to settle that a layer fits.
	sharp = 0.01
)

// Member is one viewer's part in the beat. The zero Member has seen nobody else.
type Member struct {
	slot    slot
	step    int // the next in the slot
	train   probe.Train
	running bool
	long    bool
	// sounding says that it scouts in this slot, when nobody else does.
	sounding bool
	placed   bool // whether to bid in the slot has been decided

	company company
	rival   rival
	bid     bid
	// overfull follows the stay slots, and starving the lowest.
	overfull, starving overload
	// A move waits for a random moment, so that neighbours do not change together.
	move   Move
	moveAt units.Instant
	// One who soon had to give back what it won asks for no more than its share.
	climbed, humbledUntil units.Instant
}

// Crowded reports whether others have lately been seen on this viewer's link.
func (m *Member) Crowded(now units.Instant) bool { return now < m.company.crowdedUntil }

// Alert reports whether a slot has lately failed, so that it takes part in all.
func (m *Member) Alert(now units.Instant) bool { return now < m.company.alertUntil }

// OffBeat reports whether a probe of the viewer's own may start now. Where others
// may be listening it waits for the slot in which a failure moves nobody down.
func (m *Member) OffBeat(now units.Instant) bool {
	return now >= m.company.alertUntil || m.slot.kind() == some || m.slot.kind() == stay && m.step > scouts
}

// Rejoin takes it as known that others are on the link.
func (m *Member) Rejoin(now units.Instant) { m.company.confirm(now) }

// Cancel drops the bid and the move in hand: the viewer's layer has changed.
func (m *Member) Cancel() {
	m.bid, m.move, m.running, m.step = bid{}, None, false, scouts+1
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
		// A bidder cannot tell its neighbours' failure from its own, so now and then it only listens.
		m.slot, m.step, m.bid.rate = current, 0, 0
		if now >= m.company.alertUntil {
			m.overfull, m.starving = overload{}, overload{}
		}
		if m.Crowded(now) && m.rival.begin(now, current, st) {
			m.step = scouts + 1
		}
		asking := m.company.fading(now) && random.Float64() < 0.3
		m.placed, m.sounding = asking && current.kind() == everyone, asking && current.kind() == stay
	}
	if !m.placed && m.step < scouts && st.Next != 0 && m.move == None && m.overfull.slots == 0 {
		m.placed = true
		if m.slot.kind() != some || now >= max(m.humbledUntil, m.rival.until) {
			m.bid.place(m.slot, st, m.Crowded(now), random)
		}
	}
	for ; m.step <= scouts && now >= m.due(c); m.step++ {
		if st.Busy || now.Sub(m.due(c)) > late {
			m.bid.rate = 0
		} else if rate, length := m.plan(now, st); rate != 0 {
			m.train, m.running, m.long = probe.NewTrain(now, ids.Next(), rate, length, st.Budget), true, m.step == scouts
			m.train.Loose = m.bid.rate == 0 && now >= m.company.alertUntil
		}
	}
	move := None
	if now >= m.moveAt {
		move, m.move = m.move, None
	}
	if move != None && move != Keep {
		m.bid, m.company.unexplained = bid{blocked: true}, false
		if move != Yield {
			m.climbed = now
		} else if now.Sub(m.climbed) < remembered {
			m.humbledUntil = now.Add(humbled)
		}
	}
	return move, m.due(c)
}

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
		return m.bid.left.Times(1.6), scoutLength
	case m.step < scouts:
		return m.bid.scout(m.step, st.Wire), scoutLength
	case m.bid.rate != 0 && st.Contested && !m.Crowded(now):
		return m.bid.rate, 2 * scoutLength
	case m.bid.rate != 0:
		return max(m.bid.rate, st.Hold), longLength
	case m.move == Climb:
		return st.Next, longLength // the room that it won is not on offer again
	case kind != everyone && now >= m.company.alertUntil && !(st.Wanting && m.slot.census()):
		return 0, 0
	case m.Crowded(now) && (kind == everyone || kind == some):
		// Bidders must leave a little more than 15%, or the next stay slot would undo them.
		return st.Hold, longLength
	}
	return st.Stay, longLength
}

// tolerance returns the Slope that is no failure. On a link that TCP keeps
// full, anything added goes into the queue until TCP gives way.
func (m *Member) tolerance(now units.Instant, st *Stance) float64 {
	switch {
	case m.Crowded(now):
		return m.rival.tolerance(now, m.bid.rate, st)
	case !st.Contested:
		return 0
	case m.bid.rate == 0:
		return fullLink
	}
	return 0.45
}

// scouted takes the reading of a scout.
func (m *Member) scouted(now units.Instant, r probe.Reading, st *Stance) {
	if !m.sounding {
		m.bid.scouted(r, m.tolerance(now, st), m.Crowded(now))
	} else if r.Overflow == 0 && r.Error < 0.1 && !r.Behind && !st.Standing && r.Slope+2*r.Error < 0.3 {
		// Behind a fair queue only bidders feel a bid, so listening shows nothing.
		// But a link that gives more off the beat than on it is shared.
		m.company.confirm(now)
	}
}

// judge takes the reading of a slot's long train.
func (m *Member) judge(now units.Instant, r probe.Reading, st *Stance, random *rand.Rand) {
	over, kind, bidding := r.Overload()-m.tolerance(now, st), m.slot.kind(), m.bid.rate != 0
	if r.Behind && !st.Contested && !bidding && !m.Crowded(now) {
		over -= fullLink
	}
	passed := over < max(flat, r.Error)
	if bidding && st.Proved && !m.Crowded(now) && r.Error > 1.5*sharp {
		passed = over < 3*r.Error // a longer train has just said yes, and this one can only blur that
	}
	// TCP overflows a queue by itself, so there a loss is no sign of neighbours.
	sign := over
	if st.Standing {
		sign -= r.Overload() - r.Slope
	}
	m.company.take(now, kind, r.Overload(), sign, r.Error, bidding, bidding && st.Proved && !st.Contested || !bidding && (st.Contested || st.Roomy && st.Unsettled && sign > fullLink))

	contested := st.Contested || now < m.rival.until
	if kind == stay {
		m.rival.stayed(r)
	}
	if kind == lowest {
		m.bid.blocked = over > max(flat, 2*r.Error)
	}

	// The last to have climbed are the first to give way.
	var chance, head float64
	if m.Crowded(now) && now.Sub(m.climbed) < remembered/2 {
		if head = 1; st.Standing {
			head = 3
		}
	}
	switch {
	case bidding:
		if passed && (r.Lossy || r.Full && !contested) {
			m.bid.rate = 0
			break
		}
		whole := r.Length > longLength/2 && (st.Proved || r.Error < plain) || contested && r.Error < 0.2
		if kind == everyone && passed {
			m.humbledUntil = 0
		}
		if won := m.bid.settle(kind, r, passed, whole); won != None {
			m.schedule(now, won, m.bid.spread, random)
		}
	case r.Error > 2*sharp && over < 5*r.Error: // one train on so noisy a link is no ground to act on
	case !passed && !m.Crowded(now) && over < 2.5*r.Error: // nobody shares the chance of its being wrong
	// Nobody bids in a lowest slot that follows a plainly failed stay slot, so it is another.
	case kind == stay || kind == lowest && m.overfull.slots > 0 && m.overfull.plain:
		chance = m.overfull.take(over, r.Error, st.Height, 0.04, head)
	case kind == lowest && st.Height > 1:
		chance = m.starving.take(over, r.Error, st.Height, 0.02, min(2*head, 3)) // it comes half as often
	}
	switch {
	case m.move != Yield && random.Float64() < chance:
		m.schedule(now, Yield, 2*time.Second, random)
	case m.move == Climb && (m.overfull.slots > 0 || kind == lowest && m.bid.blocked && st.Height > 0):
		m.move = None
	case m.move == None && r.Overload() < max(flat, r.Error) && r.Error < sharp:
		m.move, m.moveAt = Keep, now
	}
}

func (m *Member) schedule(now units.Instant, move Move, spread time.Duration, random *rand.Rand) {
	m.move, m.moveAt = move, now.Add(time.Duration(random.Float64()*float64(spread)))
}
