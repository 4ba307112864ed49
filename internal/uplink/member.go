package uplink

import (
	"math"
	"math/rand/v2"
	"time"

	"github.com/steadycast/steadycast/internal/bwe/path"
	"github.com/steadycast/steadycast/internal/prefetch"
	"github.com/steadycast/steadycast/internal/probe"
	"github.com/steadycast/steadycast/internal/units"
)

// late is how long after its time a train is still worth starting.
const late = 15 * time.Millisecond

// Member is one viewer's part in the beat. The zero Member has seen nobody else.
type Member struct {
	turn

	// What it knows of the link: who else is on it, and what else.
	company company
	rival   rival
	bucket  bucket

	// Its way up, and its way down.
	bid     bidder
	lastBid units.Instant // when one was last judged
	yield   yielder
	// A move waits for a random moment, so that neighbours do not change together.
	move   Move
	moveAt units.Instant
}

// Prefetch fetches what Take and Advance read while no train runs.
func (m *Member) Prefetch() { prefetch.Without(m, &m.train) }

// Crowded reports whether the viewer is believed to share its link with others.
func (m *Member) Crowded(now units.Instant) bool { return m.company.crowded(now) }

// Sure reports whether that belief rests on more than chance could give.
func (m *Member) Sure(now units.Instant) bool { return m.company.sure(now) }

// Witness reports whether it has seen signs of others for itself.
func (m *Member) Witness(now units.Instant) bool { return now < m.company.until }

// Suspect takes a crowd as likely, for as long as the beat needs to find out.
func (m *Member) Suspect(now units.Instant) { m.company.suspect(now) }

// Rejoin takes it as shown.
func (m *Member) Rejoin(now units.Instant) { m.company.convince(now) }

// Audited says that the viewer's layer has just been seen to fit, off the beat.
func (m *Member) Audited(now units.Instant) {
	if m.yield.overfull.slots > 1 {
		m.company.cleared = now
	}
}

// Belong takes it on trust, for a while.
func (m *Member) Belong(now units.Instant) { m.company.toldUntil = now.Add(benefit) }

// Alert reports whether a slot has lately failed, so that it takes part in all.
func (m *Member) Alert(now units.Instant) bool { return now < m.company.alertUntil }

// Overfull reports whether the link lacks room even for the padding of the present layers.
func (m *Member) Overfull() bool { return m.yield.overfull.slots > 0 }

// Standing reports whether a queue has lately lasted from slot to slot.
func (m *Member) Standing() bool { return m.rival.evidence > 0 }

// Policed reports whether the viewer is measuring a policer together with others.
func (m *Member) Policed() bool { return m.stretched }

// Spilt says that a probe of the viewer's own has met that policer.
func (m *Member) Spilt() { m.bucket.spills++ }

// JustClimbed reports whether the viewer's layer is only a round old.
func (m *Member) JustClimbed(now units.Instant) bool { return now.Sub(m.yield.climbed) < round }

// LastBid returns when a bid of the viewer's was last judged, or zero. For one who is
// Lone, a bid does not count if it was going well when it was cut short.
func (m *Member) LastBid() units.Instant { return m.lastBid }

// OffBeat reports whether a probe of the viewer's own may start now. Where others
// may be listening it waits for the slot in which a failure moves nobody down.
func (m *Member) OffBeat(now units.Instant) bool {
	return !m.Alert(now) || m.slot.kind() == some || m.slot.kind() == stay && m.step > scouts
}

// Busy reports whether a train, a bid or a move is under way.
func (m *Member) Busy() bool { return m.running || m.bid.rate != 0 || m.move != None }

// Cancel drops the bid and the move in hand: the viewer's layer has changed.
func (m *Member) Cancel() {
	m.bid, m.move, m.running, m.step = bidder{}, None, false, scouts+1
	m.company.unexplained = false
}

// Interrupt stops the train in progress, if any: the relay was held up.
func (m *Member) Interrupt(now units.Instant) {
	m.bid.owed = m.bid.owed || m.bid.rate != 0
	m.train.Stop(now)
}

// Order returns what the pacer should do now.
func (m *Member) Order() probe.Order {
	if !m.running {
		return probe.Order{}
	}
	return m.train.Order
}

// Take learns from one report.
func (m *Member) Take(now units.Instant, samples []path.Sample, g *path.Gauge) {
	if m.step <= scouts {
		m.rival.take(samples)
	}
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
	if !m.placed && m.step < scouts && m.free(st) {
		m.placed = true
		m.place(now, st, random)
	}
	for m.step <= scouts && now >= m.due(c) {
		m.play(now, now.Sub(m.due(c)) <= late, st, g, ids)
	}
	return m.moved(now, st), m.wake(now, c, st)
}

// wake returns when the member must next be advanced. The beat falls on all of a
// relay's viewers at once, and with thousands the last would be too late for it.
// So those who bid go first, and one who has nothing to do with scouts sleeps through them.
func (m *Member) wake(now units.Instant, c *Clock, st *Stance) units.Instant {
	const after = time.Microsecond
	switch {
	case st.Wanting || st.Next != 0 || m.Alert(now) || m.Crowded(now):
		return m.due(c)
	case m.step > scouts:
		return c.step(m.slot+1, scouts).Add(after)
	}
	return c.step(m.slot, scouts).Add(after)
}

// moved returns the move that has come due, if any.
func (m *Member) moved(now units.Instant, st *Stance) Move {
	move := m.move
	if now < m.moveAt {
		return None
	}
	if m.move = None; move != None && move != Keep {
		m.bid, m.company.unexplained = bidder{blocked: true, full: m.bid.full}, false
		m.rival.moved()
		m.yield.moved(now, move, st)
	}
	return move
}

func (m *Member) schedule(now units.Instant, move Move, spread time.Duration, random *rand.Rand) {
	m.move, m.moveAt = move, now.Add(time.Duration(random.Float64()*float64(spread)))
}

// rivalled reports whether the viewer is in a crowd that is beside TCP.
func (m *Member) rivalled(now units.Instant) bool { return m.rival.on && m.Crowded(now) }
