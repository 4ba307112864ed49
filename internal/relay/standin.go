package relay

import (
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/control"
)

// A stock encoder cannot be called away from an edge's relay that has lost the cluster. So another of the edge's relays pulls its video, and forwards that.

const (
	// standInFor outlasts two of the edge's reports.
	standInFor = 5 * time.Second
	// standInEpoch is later than a stock encoder's own.
	standInEpoch = 2
)

type standIn struct {
	until, began units.Instant
}

// StandIn says that a camera, whose publisher is so old, does not reach the cluster from the edge's relay that it publishes to.
func (r *Relay) StandIn(now units.Instant, name string, age time.Duration) {
	if location, _ := r.cluster.Locate(name); location.Stock {
		c := r.camera(now, name)
		c.standIn = standIn{now.Add(standInFor), now.Add(-age)}
		c.soughtUntil = max(c.soughtUntil, c.standIn.until)
		c.reviewNow(now)
	}
}

// reviewStandIn is reviewUplink for such a camera, and reports whether this is one.
func (c *camera) reviewStandIn(now units.Instant) bool {
	if now >= c.standIn.until {
		return false
	}
	pull, run := c.direct(now), control.Run(c.video.Timeline)
	if pull == nil || pull.outside || run == 0 {
		return false
	}
	if c.uplink != nil && c.uplink.run != run {
		c.closeUplink()
	}
	if c.uplink == nil {
		c.uplink = c.newUplink(now, run, c.standIn.began, c.video.Codec, false)
		c.uplink.release(now, standInEpoch)
	}
	return true
}
