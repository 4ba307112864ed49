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
	// leeway is how far a member's reading may overrule the group's sums. It is within the layers' hysteresis.
	leeway = 1.015
	// stagger spreads the changes of layer that one ramp brings about.
	stagger = time.Second
)

// weigh acts on the sweep's reading.
func (m *Member) weigh(now units.Instant, in *Input, random *rand.Rand) {
	r := m.sweep.reading
	if m.solo {
		if m.askedAlone(now); m.company.known() && !m.crowded {
			m.choose(now, in.Gauge, random)
		}
		return
	}
	defer m.lookForCompany(now, in.Gauge, random)
	if r.Passed == 0 && r.Level.Times(selector.Share) >= m.needs[m.layer].Stay.From {
		m.vouched = now.Add(2*Period + wake)
	} else if r.Full {
		m.vouched = 0
	}

	sent, partial := r.Level, m.beat.number%2 != 0 && !m.seat.shared
	if r.Level = sent.Times(1 / m.doing.weight); partial && m.last.Full && r.Level > max(m.last.Level, m.level.rate).Times(alike) {
		m.level.odd = r.Level // perhaps only some were in doubt, and had the link to themselves
		return
	}
	m.last, m.last.Reading, m.last.fitted = m.doing, r, sent >= m.edge(m.doing.extra)
	switch {
	case m.doing.weight < 1: // a witness reads for the group alone
		return
	case m.last.extra != media.Base && !m.last.fitted:
		m.crampedBy(1-float64(sent)/float64(m.edge(m.last.extra)), now, random)
		return
	case r.Full:
		m.policer.take(r.Passed, 1, r.Passed != 0)
	}
	if _, most := m.policer.bounds(); r.Standing || r.Full && !m.fits(r.Level.Times(most)) {
		m.short++
	} else {
		m.short = 0
	}
	m.level.take(r)

	if m.company.known() {
		m.choose(now, in.Gauge, random)
	}
}

// crampedBy takes a reading that falls short of the member's extra layer by some share. After two
// in a row it yields by chance, since with the Bus away nobody can say how many must.
func (m *Member) crampedBy(shortfall float64, now units.Instant, random *rand.Rand) {
	const leastChance, perShortfall = 0.3, 4
	if !m.last.Full && !m.last.Standing {
		return
	}
	if m.short++; m.short > 1 && random.Float64() < leastChance+perShortfall*shortfall {
		m.seat.yield(now.Add(time.Duration(random.Int64N(int64(Period)))))
		m.short = 0
	}
}

// choose moves the fair layer to where the level has it.
func (m *Member) choose(now units.Instant, g *path.Gauge, random *rand.Rand) {
	if m.pulses.known(now) {
		const rough = 1.4
		if l := m.within(m.pulses.share); l > m.fair && now >= m.pulses.barredUntil && (g.Tide.Running || m.last.Standing) {
			m.pulses.climbed = now
			m.move(now, m.needs.Above(m.fair), random)
		} else if l < m.fair && !m.fits(m.pulses.share.Times(rough)) {
			m.move(now, l, random)
		}
		return
	}
	least, most := m.policer.bounds()
	low, high := m.level.rate.Times(least), m.level.rate.Times(most)
	// One reading will do for a first climb. Later it may be of a ramp that others had left.
	rises := m.last.Level != 0 && (m.level.n > 1 && m.level.odd == 0 || !m.filled)
	switch s := &m.seat; {
	case s.most == 0:
	case s.policed:
		low, high, rises = s.least, s.most, true
	default:
		if s.holders { // they depress the reading, and will make way
			low = low.Times(alike)
		}
		low, rises = min(low, s.least.Times(leeway)), m.last.Level != 0
	}
	overfull := m.last.Standing && !g.Tide.Running
	// Those on higher layers depress the reading, so they are given time to go first.
	patience := 2
	if m.needs.Above(m.fair) != media.NoLayer {
		patience++
	}
	if m.seat.holders {
		patience += 2
	}
	switch {
	case m.short >= patience && m.fair > media.Base && (overfull || !m.fits(high)):
		m.move(now, m.needs.Highest(m.fair-1), random)
	case rises && m.within(low) > m.fair:
		m.move(now, m.within(low), random)
	}
	m.filled = m.filled || m.last.Full
}

// fits reports whether the fair layer may stay with a share of the link.
func (m *Member) fits(share units.Bitrate) bool {
	return share.Times(selector.Share) >= m.needs[m.fair].Stay.From
}

// move changes the fair layer at some time soon.
func (m *Member) move(now units.Instant, l media.Layer, random *rand.Rand) {
	if l < m.fair {
		m.short = min(m.short, 1)
		m.level.unsettle() // it was measured with more on the link
	}
	m.next, m.moveAt = l, now.Add(time.Duration(random.Int64N(int64(stagger))))
}
