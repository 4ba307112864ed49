package share

import (
	"math/rand/v2"
	"time"

	"github.com/steadycast/steadycast/internal/bwe/path"
	"github.com/steadycast/steadycast/internal/bwe/selector"
	"github.com/steadycast/steadycast/internal/media"
	"github.com/steadycast/steadycast/internal/units"
)

const (
	// apart is the factor between two rates that is not put down to error.
	apart = 1.07
	// noisiest is a busy Wi-Fi network's jitter, with some to spare. No ramp can be read through more.
	noisiest = 6 * time.Millisecond
)

// scout plans the part in a ramp of a viewer who knows of no company. A suspect takes all of it.
// Anybody else only checks the layer that it has, as it would have had to at some other time.
// When all do that at once, they fill a link that is over 85%.
func (m *Member) scout(now units.Instant, r ramp, in *Input, random *rand.Rand) {
	base, video, g, everybody := m.needs.Highest(media.Base), m.needs[m.layer].Wire, in.Gauge, r.number%2 == 0
	if everybody && m.shutOut(in) {
		m.suspect(now, g)
	}
	m.company.ramped(now)
	from, pads, until, queue := m.needs[base].Wire, video, m.edge(m.cap), shallow+deviations*g.Noise
	switch {
	case now > r.reaches(from), in.Spare < wakeDepth, g.Noise >= noisiest, m.habit.radio(now):
		return // it cannot afford to look for a crowd, or could not tell one from its link's own ways
	case m.seat.alike >= leastStrays && !everybody:
		m.askInPlaceOfRamp(now, g, random)
		return
	case m.company.suspected():
		if m.layer < m.needs.Highest(m.cap) {
			queue = deep
		}
	case m.misled(now, g), g.Tide.Running && (!everybody || g.Standing > filled):
		return
	case m.layer == base || !everybody:
		pads = 2 * until // it only watches
	default:
		until = m.needs[m.layer].Stay.From.Times(1 / selector.Share)
		pads, queue = max(video, until.Times(1/apart)), queue-shallow+telling+time.Millisecond
	}
	m.doing = part{number: r.number, video: video, weight: 1}
	m.sweep.begin(r, video, from, pads, until, queue)
	m.pending, m.solo = true, false
}

// overshoots reports whether a ramp has gone well past the limit that the viewer found by
// itself, and the picture could not bear the queue that would build until a report stopped it.
func (m *Member) overshoots(now units.Instant, in *Input) bool {
	const well = 1.35 // by then a ramp has built 50 ms of queue
	if m.company.known() || !in.Limited || in.Policed {
		return false
	}
	unnoticed := builds(filled+deviations*in.Gauge.Noise) + in.Gauge.Lag
	return unnoticed > builds(in.Spare/3) && m.sweep.ramp.rate(now) > m.habit.widest.Times(well)
}

// lookForCompany takes a reading on the beat as a sign for or against there being neighbours.
func (m *Member) lookForCompany(now units.Instant, g *path.Gauge, random *rand.Rand) {
	if m.seat.bound() || m.doing.weight != 1 {
		return
	}
	c, r := &m.company, m.sweep.reading
	m.bearOut(r)
	padded, contradicts := c.suspected(), m.contradicts(r)
	c.odd = contradicts || r.Full && m.layer > media.Base && !m.fitsIn(m.layer, r.Level)
	if contradicts {
		m.suspect(now, g)
	}
	switch underVideo := contradicts && r.Level.Times(alike) < m.sweep.video; {
	case underVideo && c.tries > 0:
		// The video gets through at other times, so there is no need to ask. But a download
		// also does that: with losses, or before any ramp has passed the lowest layer.
		if m.level.repeated() && !r.Dropped && r.Level > m.needs[m.needs.Highest(media.Base)].Wire {
			c.presume(known + 1)
		}
	case padded:
		if contradicts && !c.known() {
			c.tries = tries
		}
		m.test(now, g, random)
	}
}

// test acts on a ramp that the viewer has padded all through.
func (m *Member) test(now units.Instant, g *path.Gauge, random *rand.Rand) {
	c, r, everybody := &m.company, m.sweep.reading, m.beat.number%2 == 0
	if !c.known() && r.Passed == 0 && everybody { // a suspect may have what would be its share
		m.fair = max(m.fair, m.within(r.Level))
		m.next = m.fair
	}
	switch {
	case r.Standing && c.known() && !m.new() && !m.seat.addressed(): // a download, most likely
		c.refute(now, 1)
	case c.signs == certain && random.IntN(recheck) != 0:
	case m.seat.alike >= leastStrays: // they ask in place of the next ramp
	case everybody && r.Level >= m.edge(m.cap): // with room for all, company is of no consequence
		c.refute(now, 1)
	case r.Full && m.last.number == m.beat.number: // the reading was believed
		m.askAfterRamp(now, g, random)
	}
}
