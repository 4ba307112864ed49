package bwe

import (
	"math"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/bwe/capacity"
	"github.com/steadycast/steadycast/internal/bwe/gcc"
)

// On a link whose rate varies, GCC finds overuse in every fade, and most fades are over before a lower layer
// could begin. So the target is the rate of the last seconds, less what the delay says has gone since.
// GCC's own decrease follows once the overuse has lasted, or packets are being dropped.
const (
	// Frames that wait for less than untroubled are in no danger.
	untroubled = 60 * time.Millisecond
	// At a delay of breakEven the target is the link's mean rate. It halves with each further halving, up to deepestFade.
	// That is all the time that a near viewer's frames have. Where they have less, the delay counts for as much more.
	breakEven   = 133 * time.Millisecond
	halving     = 180 * time.Millisecond
	deepestFade = 300 * time.Millisecond
	// A link that is going so many times as fast as the layer needs has only stalled.
	catchingUp = 1.5
	// A queue that has been served for longFade, stalls aside, is not going to pass by itself.
	longFade = time.Second
)

// follow is target for a link that is Varying.
func (c *rateController) follow(e *capacity.Estimate, needs units.Bitrate) units.Bitrate {
	c.ceiling, c.provedAt = 0, 0
	target := max(needs, e.Low.Times(gcc.Beta))
	if c.delay > untroubled {
		faded := e.Likely.Times(math.Exp2(float64(breakEven-min(c.delay, deepestFade)) / float64(halving)))
		target = min(needs, max(faded, e.Recent.Times(1/catchingUp)))
	}
	switch {
	case !c.congested:
		c.needed = needs
	case c.dropping() || c.busyFor > longFade:
		target = min(target, max(needs, c.needed).Times(1-c.loss), c.served.Times(gcc.Beta))
	}
	return target
}

// toRestart returns the most that a stopped picture may start again with. The mean is
// slow to follow a fall, and each keyframe that is then late uses up a request.
func (c *rateController) toRestart(e *capacity.Estimate) units.Bitrate {
	const rough = 1.25 // the recent rate may be read so many times too low
	if c.delay <= untroubled {
		return capacity.Unbounded
	}
	return e.Recent.Times(rough)
}

// Backlog takes how long video is waiting at the sender, and how long it may wait in all. Only the
// first after each report counts: the wait grows all through an outage, which is no reason to leave a layer.
func (e *Estimator) Backlog(wait, room time.Duration) {
	if c := &e.rate; !c.backlogged {
		c.delay, c.backlogged = time.Duration(float64(c.delay+wait)*max(1, float64(deepestFade)/float64(max(room, breakEven)))), true
	}
}
