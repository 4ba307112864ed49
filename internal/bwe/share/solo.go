package share

import (
	"math/rand/v2"
	"time"

	"github.com/steadycast/steadycast/internal/bwe/path"
	"github.com/steadycast/steadycast/internal/units"
)

// The test of company is to repeat a ramp alone. A private link is full at the same
// rate as on the beat, and a shared one has room for more while the neighbours do not pad.

const (
	// recheck has a member that is certain ask alone after one ramp in so many. If all did, none would be alone.
	recheck = 12
	// askers is how many strays ask alone after one ramp. More would get in each other's way, and overload the link.
	askers = 6
)

// askAfterRamp asks at some moment between this ramp and the next, once its queue has gone.
func (m *Member) askAfterRamp(now units.Instant, g *path.Gauge, random *rand.Rand) {
	const quiet = Period * 3 / 4
	if first, last := max(m.beat.began.Add(quiet), now.Add(wake/2+lead)), m.beat.began.Add(Period+lead); first < last {
		m.askAlone(now, first.Add(time.Duration(random.Int64N(int64(last.Sub(first))))), g)
	}
}

// askInPlaceOfRamp has a few of the strays who read alike ask in a Period of their own, since a full link takes seconds to drain.
func (m *Member) askInPlaceOfRamp(now units.Instant, g *path.Gauge, random *rand.Rand) {
	if random.IntN(m.seat.alike) < askers {
		m.askAlone(now, now.Add(wake+time.Duration(random.Int64N(int64(Period-2*wake)))), g)
	}
}

// askAlone repeats the last stretch of the ramp that has just been read.
func (m *Member) askAlone(now, at units.Instant, g *path.Gauge) {
	const from = 0.9
	level, video := max(m.sweep.reading.Level, m.sweep.video), m.sweep.video
	start := level.Times(from)
	if m.policer.found() {
		start = min(level, m.policer.rate).Times(from)
	}
	if at.Sub(now) < wake/2+lead {
		return
	}
	r := m.beat
	r.began = r.began.Add(at.Sub(r.reaches(start)))
	m.sweep.begin(r, video, start, max(start, video), level, 3*shallow+deviations*g.Noise)
	m.pending, m.solo, m.asked = true, true, level
}

// askedAlone takes the reading off the beat.
func (m *Member) askedAlone(now units.Instant) {
	c, r, more := &m.company, m.sweep.reading, m.asked.Times(apart)
	if r.Full { // this ramp is cut short, and beside constant traffic that puts a limit a tenth too high
		more = m.asked.Times(alike)
	}
	switch {
	case r.Level > more && m.seat.addressed() && !m.seat.group.populous():
		c.confirm() // a household needs no second witness
	case r.Level > more:
		c.gained = r.Level
	case m.last.number%2 != 0: // the neighbours may have sat that ramp out
	case r.Full && same(r.Level, m.last.Level) && !m.seat.addressed():
		c.acquit(now)
		c.limit, m.seat.shared, m.seat.proofs = r.Level, false, 0
	case r.Full && near(r.Level, m.asked):
		c.refute(now, refuted)
	case c.known() && (r.Standing || r.Full): // a link that others fill off the beat is no place for ramps
		c.refute(now, 1)
	}
}

// bearOut counts a gain off the beat if the next ramp fills the link under it again. A link
// that has simply grown is not full there, and a download fills it anywhere, with losses.
func (m *Member) bearOut(r Reading) {
	if c := &m.company; r.Full && r.Level.Times(apart) < c.gained && (!r.Dropped || near(r.Level, m.asked)) {
		c.confirm()
	}
	if m.company.gained = 0; r.Standing || r.Full && !near(r.Level, m.company.limit) {
		m.company.limit = 0
	}
}
