package share

import (
	"cmp"
	"math/rand/v2"
	"time"

	"github.com/steadycast/steadycast/internal/bwe/path"
	"github.com/steadycast/steadycast/internal/bwe/selector"
	"github.com/steadycast/steadycast/internal/media"
	"github.com/steadycast/steadycast/internal/units"
)

const (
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
	if m.onset = 0; r.Full {
		m.onset = m.sweep.ramp.reaches(r.Level)
	}
	if r.Passed == 0 && r.Level.Times(selector.Share) >= m.needs[m.layer].Stay.From {
		m.vouched = now.Add(2*Period + wake)
	} else if r.Full {
		m.vouched = 0
	}

	partial := m.beat.number%2 != 0 && !m.governed()
	if r.Level = r.Level.Times(1 / m.doing.weight); partial && m.last.Full && r.Level > max(m.last.Level, m.level.Rate).Times(alike) {
		m.level.Odd = r.Level // perhaps only some were in doubt, and had the link to themselves
		return
	}
	m.last, m.last.Reading, m.seat.fresh = m.doing, r, m.seat.fresh && !r.Standing
	if r.Full {
		m.policer.take(r)
	}
	if r.Standing || r.Full && !m.fits(m.policer.bounds(r.Level).most.Times(m.doing.weight)) {
		m.short++
	} else {
		m.short = 0
	}
	m.level.take(r, false)
	m.settled = m.settled || m.level.sure() || m.seat.fresh && m.seat.group.link.Capacity.sure()

	if m.company.known() {
		m.choose(now, in.Gauge, random)
	}
}

// choose moves the fair layer to where the level has it.
func (m *Member) choose(now units.Instant, g *path.Gauge, random *rand.Rand) {
	if m.besideTCP {
		const rough = 1.4
		share := min(m.pulses.share, cmp.Or(m.pulses.ceiling, unlimited))
		if l := m.within(share); l > m.fair && now >= m.pulses.barredUntil && (g.Tide.Running || m.last.Standing) {
			m.pulses.climbed = now
			m.move(now, m.needs.Above(m.fair), random)
		} else if l < m.fair && !m.fits(share.Times(rough)) {
			m.move(now, l, random)
		}
		return
	}
	own := m.policer.bounds(m.level.Rate)
	low, high := min(own.least, m.last.Level), own.most
	// One reading will do for a first climb. Later it may be of a ramp that others had left.
	// And behind a fair queue, a member who pads slower than the rest has the link to itself once they have stopped.
	rises := m.last.Level != 0 && m.last.weight >= 1 && (m.level.N > 1 && m.level.Odd == 0 || !m.filled)
	if g := m.seat.group; m.governed() {
		high, rises = unlimited, false
	} else if g != nil && !m.arriving() && m.seat.bound() && g.share.least != 0 {
		low = min(low, g.share.least)
	} else if g != nil && m.pooled() && m.last.heads < g.total.Census.Heads { // more have come since
		low = low.Times(float64(max(m.last.heads, 1)) / float64(g.total.Census.Heads))
	}
	overfull := m.last.Standing && !g.Tide.Running
	// Those on higher layers depress the reading, so they are given time to go first.
	patience := 2
	if m.needs.Above(m.fair) != media.NoLayer {
		patience++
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
func (m *Member) fits(share units.Bitrate) bool { return m.fitsIn(m.fair, share) }

func (m *Member) fitsIn(l media.Layer, share units.Bitrate) bool {
	return share.Times(selector.Share) >= m.needs[l].Stay.From
}

// move changes the fair layer at some time soon.
func (m *Member) move(now units.Instant, l media.Layer, random *rand.Rand) {
	within := stagger
	if l < m.fair {
		if !m.last.Standing { // the layer still gets through
			within = Period * 3 / 4
		}
		m.short = min(m.short, 1)
		m.level.unsettle() // it was measured with more on the link
	}
	m.next, m.moveAt = l, now.Add(time.Duration(random.Int64N(int64(within))))
}
