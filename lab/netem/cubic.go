package netem

import (
	"math"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
)

const (
	cubicBeta  = 0.7                                   // the share of the window that outlives a loss
	cubicC     = 0.4                                   // packets a second cubed
	cubicAlpha = 3 * (1 - cubicBeta) / (1 + cubicBeta) // packets a round trip that are as fair as Reno's one
)

// cubic is RFC 9438, with Linux's choices where the RFC leaves any. After a loss
// the window climbs quickly to where the loss was, lingers, and then climbs ever
// faster. So it keeps a queue fuller than Reno does.
type cubic struct {
	cwnd, threshold float64
	leastRTT        time.Duration
	hystart         hystart
	reduction       prr

	lastMax    float64       // W_max; zero before the first loss
	climbing   bool          // the rest is set
	plateau    float64       // the window at which the curve is flat,
	plateauAt  units.Instant // and when
	renoWindow float64       // W_est
}

func newCubic() *cubic {
	return &cubic{cwnd: initialWindow, threshold: largestWindow, leastRTT: math.MaxInt64}
}

func (c *cubic) window() float64 {
	if c.reduction.active {
		return c.reduction.window
	}
	return c.cwnd
}

func (c *cubic) pace() time.Duration { return 0 }

func (c *cubic) acked(a ackSample) {
	c.leastRTT = min(c.leastRTT, a.rtt)
	switch {
	case a.recovery == recoveryBegins:
		c.reduction = prr{active: true, from: math.Floor(c.cwnd)}
		c.backOff()
		fallthrough
	case a.recovery == recovering:
		c.reduction.acked(a, c.threshold)
	case c.reduction.active:
		c.reduction.active = false
	case c.cwnd < c.threshold:
		if c.cwnd++; c.hystart.full(a, c.cwnd, c.leastRTT) {
			c.threshold = c.cwnd
		}
	default:
		c.cwnd = min(c.cwnd+c.growth(a.now), largestWindow)
	}
}

func (c *cubic) backOff() {
	window := math.Floor(c.cwnd)
	if window < c.lastMax { // fast convergence: leave room for whoever has come
		c.lastMax = math.Floor(window * (1 + cubicBeta) / 2)
	} else {
		c.lastMax = window
	}
	c.threshold = max(math.Floor(window*cubicBeta), 2)
	c.cwnd, c.climbing = c.threshold, false
}

// growth returns what one acknowledgement adds to the window.
func (c *cubic) growth(now units.Instant) float64 {
	if !c.climbing {
		c.climbing, c.plateau, c.renoWindow = true, max(c.lastMax, c.cwnd), c.cwnd
		k := math.Cbrt((c.plateau - c.cwnd) / cubicC)
		c.plateauAt = now.Add(time.Duration(k * float64(time.Second)))
	}
	t := now.Add(c.leastRTT).Sub(c.plateauAt).Seconds()
	c.renoWindow += cubicAlpha / c.cwnd
	target := max(c.plateau+cubicC*t*t*t, c.renoWindow)
	if c.lastMax == 0 { // with no idea yet of the capacity, at least 5% a round trip
		target = max(target, 1.05*c.cwnd)
	}
	return max(0, min(target/c.cwnd-1, 0.5))
}

func (c *cubic) timedOut() {
	c.backOff()
	*c = cubic{cwnd: 1, threshold: c.threshold, leastRTT: math.MaxInt64}
}

// prr is Proportional Rate Reduction (RFC 6937). It spreads a cut in the window
// over the round trip of recovery, where a plain cut would silence the sender.
type prr struct {
	active          bool
	from, window    float64
	delivered, sent float64 // since recovery began
}

func (p *prr) acked(a ackSample, to float64) {
	p.delivered++
	allowed := min(to-a.inFlight, max(p.delivered-p.sent, 1))
	if a.inFlight > to {
		allowed = math.Ceil(p.delivered*to/p.from) - p.sent
	}
	if allowed = max(allowed, 0); p.sent == 0 {
		allowed = max(allowed, 1) // the fast retransmission
	}
	p.sent += allowed
	p.window = a.inFlight + allowed
}

// hystart ends slow start before the queue overflows (Ha and Rhee, 2011).
type hystart struct {
	roundBegan, trainEnds units.Instant
	roundRTT              time.Duration // the least
	samples               int
}

// full reports whether the window has filled the path: a train of closely spaced
// acknowledgements lasts half a round trip, or the round trip has grown.
func (h *hystart) full(a ackSample, window float64, leastRTT time.Duration) bool {
	const (
		leastWindow, leastSamples = 16, 8
		trainSpacing              = 2 * time.Millisecond
	)
	if a.newRound {
		*h = hystart{roundBegan: a.now, trainEnds: a.now, roundRTT: a.rtt}
	}
	if a.now.Sub(h.trainEnds) <= trainSpacing {
		h.trainEnds = a.now
	}
	h.roundRTT, h.samples = min(h.roundRTT, a.rtt), h.samples+1
	rise := max(4*time.Millisecond, min(leastRTT/8, 16*time.Millisecond))
	return window >= leastWindow &&
		(h.trainEnds.Sub(h.roundBegan) > leastRTT/2 || h.samples > leastSamples && h.roundRTT > leastRTT+rise)
}
