package relay

import (
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/media"
)

// Word of the cluster's publisher is small, and crosses a link that is too thin for its video. So while that one is watched, the edge's
// own steps in if no frame comes in time. The pull then goes on asking for the base layer, to find when it can cross again.

const (
	// blockedAfter outlasts a failover in the cluster, and the wait for a keyframe after it.
	blockedAfter = 4 * time.Second
	// clearAfter is how long frames must come without a break, since a thin link passes one now and then.
	clearAfter = 3 * time.Second
)

// namesakeVideo is how the video of the cluster's publisher fares, on the relay to which the edge's own sends.
type namesakeVideo struct {
	blocked  bool
	idleAt   units.Instant // when that video was last not awaited
	timelyAt units.Instant // when a frame last came in time
	brokenAt units.Instant // when one was last overdue
}

func (c *camera) reviewCrossing(now units.Instant) {
	x := &c.crossing
	if !c.awaitsNamesake(now) {
		*x = namesakeVideo{idleAt: now}
		return
	}
	var interval time.Duration
	for _, u := range c.upstreams {
		if u.ingest != nil && (u.outside || !x.blocked) {
			x.timelyAt, interval = max(x.timelyAt, u.ingest.TimelyAt()), max(interval, u.ingest.Ladder().Rungs[media.Base].Interval)
		}
	}
	silence := now.Sub(max(x.timelyAt, x.idleAt)) - 2*interval
	if silence > dryAfter {
		x.brokenAt = now
	}
	x.blocked = silence > blockedAfter || x.blocked && now.Sub(x.brokenAt) < clearAfter
}

// awaitsNamesake reports whether that video should be coming. None is asked for on behalf of viewers who have fallen silent.
func (c *camera) awaitsNamesake(now units.Instant) bool {
	switch {
	case !c.needed(now) || c.sending(now) == nil:
		return false
	case c.crossing.blocked:
		return c.watchesNamesake(now)
	}
	return c.outranked(now) && (c.demanded() != 0 || c.seated > 0 && !c.live(now))
}

// testsCrossing reports whether a pull is to bring the base layer, though that is shown to nobody.
func (u *upstream) testsCrossing(now units.Instant) bool {
	if c := u.camera; !c.crossing.blocked || u != c.bestFromCluster(now) {
		return false
	}
	_, other := u.namesake()
	return other
}
