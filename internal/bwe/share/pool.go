package share

import "github.com/steadycast/steadycast/internal/units"

// pool takes the next step in adding up a ramp that is over. Each step needs what the
// other relays made of the last, so they are a turn apart.
func (g *Group) pool(now units.Instant, ramp, step int64, deaf bool) {
	switch own := g.tallies.of(g.self); {
	case step == 0:
		g.collect(own, ramp)
	case own.Ramp != ramp:
	case step == 1:
		g.measure(own, ramp)
	case step == 2:
		g.conclude(now, own, ramp, deaf)
	}
}

// collect takes the median of this relay's readings.
func (g *Group) collect(own *tally, ramp int64) {
	var levels []units.Bitrate
	own.Ramp, own.Read, own.Agreed, own.Sent, own.Policed, own.Passed = ramp, 0, 0, 0, 0, 0
	for _, m := range g.members {
		if m.seat.part = m.last; m.last.number != ramp {
			continue
		}
		if own.Read++; m.last.Full {
			levels = append(levels, m.last.Level)
		}
	}
	own.Full, own.Level = len(levels), median(levels)
}

// measure adds up what this relay was sending at the moment when most found the link full.
// The sum of that over all relays is the capacity, and it rests on nobody's report.
func (g *Group) measure(own *tally, ramp int64) {
	g.pooled = g.tallies.level(ramp)
	for _, m := range g.members {
		p := &m.seat.part
		if p.number != ramp {
			own.Sent += m.needs[m.layer].Wire
			continue
		}
		agreed, sent := p.account(g.pooled)
		if own.Sent += sent; agreed {
			own.Agreed++
		}
		if agreed && p.Passed != 0 {
			own.Policed, own.Passed = own.Policed+1, own.Passed+min(p.Passed, 2)
		}
	}
}

// conclude decides whether the group has one bottleneck, who is behind it, and what it carries.
func (g *Group) conclude(now units.Instant, own *tally, ramp int64, deaf bool) {
	total := g.tallies.sum(ramp)
	if !deaf && 4*total.Read < 3*total.Members {
		return
	}
	one := total.Agreed > 1 && 2*total.Agreed > total.Read
	for _, m := range g.members {
		s := &m.seat
		agreed, _ := s.part.account(g.pooled)
		switch {
		case s.part.number != ramp:
			continue
		case s.part.weight >= 1:
			content := g.pooled == 0 && !s.part.Full && (s.headroom != 0 || m.fair == m.needs.Highest(m.cap))
			s.agree(now, one && agreed || content)
		case one && s.part.Full && s.part.Level < g.pooled.Times(alike):
			own.Queue = oneQueue
		case one:
			own.Queue = fairQueue
		}
		if one && agreed {
			s.proofs++
		}
		if s.shared || one && s.bound() {
			m.company.presume(presumed)
		}
	}
	if one && !deaf {
		g.policer.take(total.Passed/float64(max(total.Policed, 1)), total.Policed, 2*total.Policed > total.Agreed)
	}
	if !deaf && (one || g.pooled == 0 && !g.policer.found()) {
		g.capacity.take(Reading{Level: total.Sent, Full: one})
	}
}

// account returns whether a member found the link full at the level where most did, and what it was being sent then.
func (p *part) account(level units.Bitrate) (agreed bool, sent units.Bitrate) {
	switch {
	case level == 0:
		return false, max(p.video, p.Level.Times(p.weight))
	case p.Full && p.Level.Times(alike) <= level && p.video < level: // it had stopped, for a limit of its own
		return false, p.video
	case p.video > level.Times(p.weight*alike): // it had not begun to pad, and so can only say roughly
		return p.Full && p.Level < p.video, p.video
	default:
		return p.Full && near(p.Level, level), max(p.video, level.Times(p.weight))
	}
}
