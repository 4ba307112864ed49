package relay

import (
	"cmp"
	"slices"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
)

// An edge does not hear where the cluster's cameras are. It pulls from any relay, which fetches the camera if need be and
// names a nearer one. From then on it does as a region does (head.go), so that one copy of each layer crosses its link.

// Another relay of the cluster is tried when all dials have stalled for hedgeAfter, and ever less often while none answers.
const hedgeAfter, slowestHedge = 300 * time.Millisecond, time.Second

type edgePull struct {
	hedges              int // dials since a relay of the cluster last answered
	hedgedFrom, hedgeAt units.Instant
	namesakeUntil       units.Instant // see edgerival.go
	onPeerAt            units.Instant
	crossing            namesakeVideo
}

// inEdge reports whether the camera publishes to one of the edge's relays, and the cluster has none of that name with a better right.
func (c *camera) inEdge(now units.Instant) bool {
	return (c.local(now) || c.onPeer(now) || c.connected(now)) && !c.outranked(now)
}

// onPeer reports whether another of the edge's relays says that it has the camera's video.
func (c *camera) onPeer(now units.Instant) bool {
	location, located := c.r.cluster.Locate(c.name)
	return located && !location.Dry && c.r.cluster.Current(now, location.Relay)
}

// reviewEdgePull is reviewHead for an edge.
func (c *camera) reviewEdgePull(now units.Instant) {
	if c.onPeer(now) {
		c.onPeerAt = now
	}
	c.reviewCrossing(now)
	watches := c.watchesNamesake(now)
	if c.inEdge(now) && !watches {
		c.leaveCluster(now)
		return
	}
	if !c.needed(now) && c.audience == 0 && !watches {
		return
	}
	best := cmp.Or(c.direct(now), c.bestFromCluster(now))
	if best == nil {
		c.dialCluster(now)
		for _, u := range c.upstreams {
			u.keptAt = now
		}
		return
	}
	if c.hedges, best.keptAt = 0, now; c.inEdge(now) {
		c.keepReady(now, best.supply.Nearer)
		return
	}
	c.video.Haul = best.ingest.RoundTrip()
	if c.keepReady(now, best.supply.Nearer); c.needed(now) {
		c.keepReady(now, best.supply.Heir)
		c.followHead(now, best.supply.Head)
	}
}

func (c *camera) leaveCluster(now units.Instant) {
	if c.r.outside(c.lastHeir) {
		c.lastHeir = ""
	}
	for _, u := range slices.Backward(c.upstreams) {
		if u.outside {
			c.r.close(now, u.id)
		}
	}
}

// bestFromCluster returns the pull that is nearest to the camera, of those that answer. Among equals it is the oldest.
func (c *camera) bestFromCluster(now units.Instant) (best *upstream) {
	merit := func(u *upstream) (n int) {
		if u.supply.Flowing {
			n += 2
		}
		if u.supply.Nearer == "" {
			n++
		}
		return n
	}
	for _, u := range c.upstreams {
		if u.outside && now.Sub(u.heard) < dryAfter && (best == nil || merit(u) > merit(best)) {
			best = u
		}
	}
	return best
}

// flowingFromCluster stands in for the pull from the camera's own relay, which may be far off or out of the edge's reach.
func (c *camera) flowingFromCluster(now units.Instant) *upstream {
	if u := c.bestFromCluster(now); u != nil && u.flowing(now) {
		return u
	}
	return nil
}

// dialCluster tries the next of the edge's gates, unless a pull may yet answer.
func (c *camera) dialCluster(now units.Instant) {
	r := c.r
	hopeful := func(u *upstream) bool {
		return u.outside && u.heard == 0 && (u.ingest != nil || r.shell.Stalled(u.id) < hedgeAfter)
	}
	if slices.ContainsFunc(c.upstreams, hopeful) || now < c.hedgeAt {
		return
	}
	if c.hedges == 0 {
		c.hedgedFrom = now
	}
	order := append(r.config.Edge.gates(c.name), r.config.Edge.spares(c.name, now.Sub(c.hedgedFrom))...)
	relay := order[c.hedges%len(order)]
	c.hedges++
	c.hedgeAt = now.Add(min(time.Duration(c.hedges)*reviewEvery, slowestHedge))
	if len(order) > 1 {
		c.connect(now, relay)
	} else { // one name may lead to another relay each time
		c.pullFrom(now, relay)
	}
}

// FoundUpstream says that the cluster has a camera which Admit took for missing. The offer may then be made again.
func (r *Relay) FoundUpstream(now units.Instant, name string) {
	r.camera(now, name).calledUntil = now.Add(seekFor)
}
