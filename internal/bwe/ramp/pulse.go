package ramp

import (
	"slices"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/bwe/path"
	"github.com/steadycast/steadycast/internal/bwe/probe"
)

const (
	// A pulse is so many bytes beyond the video, within pulseLength. Delays are averaged for as long
	// before it, and after. All that is over before TCP's acknowledgements can tell it to slow down.
	pulseSize, pulseLength = units.Bytes(4000), 25 * time.Millisecond
	// Pulses are pulseEvery apart, in the part of a Period that ramps leave free.
	firstPulse, pulseEvery = Period * 3 / 4, 300 * time.Millisecond
	pulseID                = 255
	// A share rests on the last pulsesKept, if there are leastPulses and the newest is within pulsesLast.
	pulsesKept, leastPulses, PulsesLast = 12, 6, 2 * Period
	// leastRoom is what the buffer must have left, to show a share that is too small for a top layer.
	leastRoom = 12 * time.Millisecond
	// besideTCP is how much of the link is shared out. The rest is the downloads'.
	besideTCP = 0.85
)

// Pulses measures a link that TCP keeps full, where a ramp meets a queue from its start.
//
// Whatever is added to a full link goes into its queue. So if all add the same few bytes
// at the same moment, the delay steps up by the time that those take at the fair share.
type Pulses struct {
	at            units.Instant // the one in hand, or zero
	before, after mean
	spoilt        bool

	peak   time.Duration // the longest recent queue, which is as much as the buffer is known to hold
	peakAt units.Instant

	rises  [pulsesKept]time.Duration
	n      int
	newest units.Instant
	Share  units.Bitrate
}

type mean struct{ sum, n time.Duration }

func (m *mean) add(d time.Duration) { m.sum, m.n = m.sum+d, m.n+1 }

// Observe takes the fate of one packet.
func (p *Pulses) Observe(s *path.Sample, g *path.Gauge) {
	if s.Queue >= p.peak || s.At.Sub(p.peakAt) > PulsesLast {
		p.peak, p.peakAt = s.Queue, s.At
	}
	switch since := s.At.Sub(p.at); {
	case p.at == 0 || since < -pulseLength:
	case since >= 2*pulseLength:
		p.conclude(g)
	case s.Lost || s.Doubtful:
		p.spoilt = true
	case since < 0:
		p.before.add(s.Queue)
	case since >= pulseLength:
		p.after.add(s.Queue)
	}
}

// conclude keeps the rise, if the link was full and its buffer was not. A download that backs
// off just then makes it too small, so the share goes by the larger rises.
func (p *Pulses) conclude(g *path.Gauge) {
	before, after := p.before.sum/max(p.before.n, 1), p.after.sum/max(p.after.n, 1)
	if !p.spoilt && p.after.n > 0 && before > LeastQueue+2*g.Noise && before+leastRoom+2*g.Noise < p.peak {
		p.rises[p.n%pulsesKept] = after - before
		p.n, p.newest = p.n+1, p.at
		rises := p.rises
		kept := rises[:min(p.n, pulsesKept)]
		slices.Sort(kept)
		p.Share = pulseSize.Over(max(kept[len(kept)*2/3], time.Millisecond)).Times(besideTCP)
	}
	p.at = 0
}

// Known reports whether share is.
func (p *Pulses) Known(now units.Instant) bool {
	if now.Sub(p.newest) > PulsesLast {
		p.n = 0
	}
	return p.n >= leastPulses
}

// Pad returns what to send now beside the video, in the Period of a ramp, and when to ask again.
func (p *Pulses) Pad(now units.Instant, r Ramp, video units.Bitrate) (probe.Cluster, units.Instant) {
	first := r.Began.Add(firstPulse)
	at := first.Add(max(now.Sub(first)-2*pulseLength+pulseEvery, 0) / pulseEvery * pulseEvery)
	if at.Sub(r.Began) >= Period {
		return probe.Cluster{}, units.Never
	}
	if watch := at.Add(-pulseLength); now < watch {
		return probe.Cluster{}, watch
	} else if p.at != at {
		p.at, p.before, p.after, p.spoilt = at, mean{}, mean{}, now >= at
	}
	c, next := probe.Cluster{ID: pulseID, Rate: video, Until: at.Add(2 * pulseLength)}, at.Add((now.Sub(at)+pulseLength)/pulseLength*pulseLength)
	if now >= at && now.Sub(at) < pulseLength {
		c.Rate += pulseSize.Over(pulseLength)
	}
	c.Packet = min(max(c.Rate.In(pulseLength/6), 150), 1200)
	return c, next
}
