package capacity

import (
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/bwe/path"
)

const (
	// Each stall is remembered for stallMemory, and all together for no longer than longestStallMemory.
	stallMemory, longestStallMemory = 20 * time.Second, 2 * time.Minute
	// Two that are closer than oneStall are one, and so are two between which the queue was never under drained.
	oneStall, drained = 300 * time.Millisecond, 10 * time.Millisecond
	// A rise within afterLoss of a lost packet may be the time of what is missing.
	afterLoss = 50 * time.Millisecond
	// Reordering is forgotten by one part in so many of the time that passes.
	overtakenFades = 500
	// On a thin link, a rise that firstFlight would make may be another connection's, such as the standby's handshake (RFC 6928).
	firstFlight units.Bytes = 15_000
	// No radio goes for steadyFor without a stall, at a mean rate that stays within a factor of steadyWithin.
	steadyFor, steadyWithin = 12 * time.Second, 1.1
)

// stalls tells a radio that serves many in turn from a link of one rate. It stands still every few seconds, loses
// nothing, and goes on. Jitter, other traffic and a crowd raise the delay more gently, and a fall raises it once.
type stalls struct {
	habitual    bool // one has come while another was remembered
	last, until units.Instant
	drained     bool          // since the last
	overtaken   time.Duration // the most by which a packet has lately come before an earlier one
	lost        units.Instant // when the newest packet that is missing was sent
	steady      plateau
}

// plateau is the latest stretch of time in which a rate has hardly changed.
type plateau struct {
	from        units.Instant
	least, most units.Bitrate
}

func (p *plateau) add(now units.Instant, rate units.Bitrate) {
	if p.least, p.most = min(p.least, rate), max(p.most, rate); p.most > p.least.Times(steadyWithin) {
		*p = plateau{now, rate, rate}
	}
}

// add takes a packet and the one before it, on a link of that rate.
func (t *stalls) add(now units.Instant, s, before *path.Sample, rate units.Bitrate, g *path.Gauge) {
	t.drained = t.drained || s.Queue < drained+2*g.Noise
	rise := s.Queue - before.Queue
	apart := s.At.Sub(before.At)
	t.overtaken = max(t.overtaken-apart/overtakenFades, -rise-apart)
	if t.habitual {
		// Stalls that are over, as those of a busy host, must not keep a link of one rate from being probed.
		// They are still remembered, so a single new one makes the habit again.
		t.steady.add(now, rate)
		t.habitual = now.Sub(max(t.last, t.steady.from)) < steadyFor
	}
	switch {
	case !path.StoodStill(rise, apart):
	case !t.drained, now.Sub(t.last) < oneStall:
	case before.At.Sub(t.lost) < afterLoss:
	case g.TCP, g.Tide.Ignores(s.At): // its repairs look the same, and so does a sender that catches up
	case rise < 2*max(g.Held(), t.overtaken): // jitter that reorders makes a rise as readily as a fall
	case rise < max(rate, 1).TimeFor(firstFlight):
	default:
		t.habitual, t.drained, t.last = now < t.until, false, now
		t.until = min(max(t.until, now).Add(stallMemory), now.Add(longestStallMemory))
	}
}

func (t *stalls) lapse(now units.Instant, g *path.Gauge) {
	t.habitual = t.habitual && now < t.until && !g.TCP
}
