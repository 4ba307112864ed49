// Package gcc is the estimator of draft-ietf-rmcat-gcc-02, one stage a file:
//
//	packets → groups → filter → detector → rate controller ─┐
//	losses ──────────────────────────────→ loss controller ─┴→ target
//
// Package bwe uses the stages up to the detector, and has a rate controller of its own, since
// layers cannot creep upward. The whole, Estimator, is the lab's baseline.
// journal/decisions/layers/gcc.md says where it departs from the draft, and why.
package gcc

import (
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
)

// Trend is the queueing delay that a link would gain in TrendSpan at its
// present pace.
type Trend time.Duration

// TrendSpan turns a slope into a Trend. The draft compares the gain of a single
// group with a threshold of at least 6 ms, which 5 ms groups reach only at 120%
// overload. Over this span its first threshold, 12.5 ms, means 5%.
const TrendSpan = 240 * time.Millisecond

// Filter turns noisy delay gradients into a Trend (§5.3).
type Filter interface {
	Update(Gradient) Trend
}

// Estimator turns one receiver's feedback into a target rate.
type Estimator struct {
	groups   groups
	filter   Filter
	detector detector
	delay    rateController
	loss     lossController
}

// New returns an Estimator whose target starts at start.
func New(filter Filter, start units.Bitrate) *Estimator {
	return &Estimator{
		filter:   filter,
		detector: detector{threshold: firstThreshold},
		delay:    rateController{rate: start},
		loss:     lossController{rate: start},
	}
}

// Arrived takes one packet's send time and its arrival on the receiver's clock.
func (e *Estimator) Arrived(sent units.Instant, arrived time.Duration) {
	e.loss.count(false)
	if g, ok := e.groups.add(sent, arrived); ok {
		e.detector.update(e.filter.Update(g), g.Elapsed)
	}
}

// Lost takes one packet that did not arrive.
func (e *Estimator) Lost() { e.loss.count(true) }

// Update moves the target, after a report's packets have been taken.
func (e *Estimator) Update(now units.Instant, received units.Bitrate, rtt time.Duration) {
	e.delay.update(now, e.detector.usage, received, rtt)
	e.loss.update(now, e.delay.rate)
}

// Reset sets the target to a rate that the link is known to carry.
func (e *Estimator) Reset(rate units.Bitrate) { e.delay.rate, e.loss.rate = rate, rate }

// Target returns the rate to send at: the lower of the two controllers' (§6).
func (e *Estimator) Target() units.Bitrate { return min(e.delay.rate, e.loss.rate) }

// Usage returns the detector's verdict.
func (e *Estimator) Usage() Usage { return e.detector.usage }

// Trend returns the filter's output and the threshold that it is held against.
func (e *Estimator) Trend() (trend, threshold Trend) { return e.detector.trend, e.detector.threshold }
