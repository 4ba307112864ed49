package netem

import (
	"math/rand/v2"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
)

// source is one flow of cross traffic, in packets of one MTU.
type source interface {
	// next returns when emit must be called.
	next() units.Instant
	// emit returns the tag of a packet to send now, if there is one.
	emit(now units.Instant) (tag uint64, ok bool)
	// departed says that a packet clears the bottleneck at the given time.
	departed(at units.Instant, tag uint64)
}

func newSources(spec *Spec, lane *Lane, start units.Instant, d dice) []source {
	var sources []source
	for _, c := range lane.Cross {
		from, until := start.Add(c.From), units.Never
		if c.Until > 0 {
			until = start.Add(c.Until)
		}
		own := func() purpose { return forCross + purpose(len(sources)) }
		switch {
		case c.Kind == TCP:
			for range max(c.Flows, 1) {
				sources = append(sources, newTCPSender(c.Flavour, spec, lane, start, from, until, d, own()))
			}
		case c.Rate > 0 && (c.Kind == CBR || c.Burst > 0):
			sources = append(sources, newPaced(c, d.stream(own()), from, until))
		}
	}
	return sources
}

// paced is cross traffic that takes no notice of the queue: constant, or on and off.
type paced struct {
	at, until   units.Instant
	spacing     time.Duration
	burst, idle time.Duration
	burstEnds   units.Instant
	random      *rand.Rand
}

func newPaced(c Cross, random *rand.Rand, from, until units.Instant) *paced {
	p := &paced{until: until, spacing: max(c.Rate.TimeFor(MTU), 1), burst: c.Burst, idle: c.Idle, burstEnds: units.Never, random: random}
	p.at = from + units.Instant(random.Int64N(int64(p.spacing)))
	if c.Kind == OnOff {
		// Start as if it had been running for long: on, for its share of the time.
		if p.burstEnds = from; random.Int64N(int64(c.Burst+c.Idle)) < int64(c.Burst) {
			p.burstEnds = from.Add(p.draw(c.Burst))
		}
		p.skipIdle()
	}
	return p
}

func (p *paced) draw(mean time.Duration) time.Duration {
	return time.Duration(p.random.ExpFloat64() * float64(mean))
}

func (p *paced) skipIdle() {
	for p.at >= p.burstEnds {
		idle := p.draw(p.idle)
		p.at, p.burstEnds = p.at.Add(idle), p.burstEnds.Add(idle+p.draw(p.burst))
	}
}

func (p *paced) next() units.Instant {
	if p.at >= p.until {
		return units.Never
	}
	return p.at
}

func (p *paced) emit(units.Instant) (uint64, bool) {
	p.at = p.at.Add(p.spacing)
	p.skipIdle()
	return 0, true
}

func (p *paced) departed(units.Instant, uint64) {}
