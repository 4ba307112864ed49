package upload

import (
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
)

const (
	// On a link this many times as fast as the video, a queue is someone else's.
	roomy, stillRoomy = 1.7, 1.35
	// It may empty for a moment.
	lull = 300 * time.Millisecond
	// A link that has kept this share of its rate has not fallen.
	unchanged = 0.7
	// When TCP backs off, the round trip falls to under backOff of its peak. It does so
	// at the same height each time, to within overshoot.
	backOff, overshoot = 0.8, 1.1
)

// crossTraffic notices a queue that is not of the camera's making. Against other cameras or a
// steady stream, shedding a layer drains that queue. Against TCP it would only give our share
// away, and the estimator needs a few seconds to tell which it is.
type crossTraffic struct {
	queued       bool
	queue        time.Duration
	since, until units.Instant // its last stretch
	calm         units.Bitrate // the bottleneck's rate before it, or zero if there was no calm

	// gaveWay says that it has fallen from about its present height, or from higher.
	gaveWay      bool
	peak, turned time.Duration // the longest round trip since it last fell, and before that
	drained      units.Instant // until then a fall is our own doing
}

// observe takes a reading of an uplink that carries video.
func (c *crossTraffic) observe(now units.Instant, queue, rtt time.Duration, bottleneck, video units.Bitrate) {
	if c.queue = queue; queue > 0 || c.until == 0 {
		c.until = now
	}
	empty := now.Sub(c.until) >= lull
	if empty {
		c.calm = bottleneck
	}
	ample := bottleneck > video.Times(roomy) || c.queued && bottleneck > video.Times(stillRoomy)
	if c.queued = ample && !empty; !c.queued {
		c.since, c.peak, c.turned, c.gaveWay = now, 0, 0, false
	} else if trip := queue + rtt; now >= c.drained {
		if c.peak = max(c.peak, trip); trip.Seconds() < backOff*c.peak.Seconds() {
			c.turned, c.peak = max(c.turned, c.peak), trip
		}
		c.gaveWay = trip.Seconds() < overshoot*c.turned.Seconds()
	}
}

// loadChanged says that a layer has come or gone. A queue that outlasts that gets no more patience.
func (c *crossTraffic) loadChanged(now units.Instant) {
	c.calm, c.peak, c.drained = 0, 0, now.Add(catchUp)
}

// mayBeTCP reports whether the queue came out of a calm, on a link that is no slower than it was.
func (c *crossTraffic) mayBeTCP(bottleneck units.Bitrate) bool {
	return c.queued && c.calm != 0 && bottleneck > c.calm.Times(unchanged)
}

// stands reports whether the queue has outlasted all that we could do about it.
func (c *crossTraffic) stands(now units.Instant) bool { return c.queued && now.Sub(c.since) > catchUp }
