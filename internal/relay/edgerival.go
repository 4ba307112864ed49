package relay

import (
	"slices"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/control"
)

// A name may have a publisher on an edge, and another in the cluster. The edge's relays then keep a pull open, which
// names the cluster's. That one is shown if its rank is higher. Between equals the edge's own is, which needs no link.

// namesakeFor is how long word of the cluster's publisher keeps that pull open.
const namesakeFor = 10 * time.Second

// NamesakeUpstream says that the cluster has a publisher of its own under that name.
func (r *Relay) NamesakeUpstream(now units.Instant, name string) {
	if c := r.cameras[name]; c != nil {
		c.namesakeUntil = now.Add(namesakeFor)
	}
}

// ownRank returns the highest of the publishers that are connected here, if any is.
func (c *camera) ownRank(now units.Instant) (rank uint32, connected bool) {
	for _, s := range c.sources {
		if now.Sub(s.heard) < standbySilence {
			rank, connected = max(rank, s.rank), true
		}
	}
	return rank, connected
}

// namesake returns the publisher that a pull from the cluster brings, unless that is this edge's own, come back.
func (u *upstream) namesake() (control.Publisher, bool) {
	if !u.outside || u.publishers == nil {
		return control.Publisher{}, false
	}
	holder := u.publishers.Holder
	return holder, !slices.ContainsFunc(u.camera.sources, func(s *source) bool {
		return s.run == holder.Run || s.ingest != nil && control.Run(s.ingest.Timeline()) == holder.Run
	})
}

// outranked reports whether the cluster's publisher is to be shown in place of those that are connected here.
func (c *camera) outranked(now units.Instant) bool {
	rank, connected := c.ownRank(now)
	return connected && slices.ContainsFunc(c.upstreams, func(u *upstream) bool {
		holder, other := u.namesake()
		return other && holder.Rank > rank && now.Sub(u.heard) < goneAfter
	})
}

// watchesNamesake reports whether a pull from the cluster is wanted, though the camera is in the edge.
func (c *camera) watchesNamesake(now units.Instant) bool {
	_, connected := c.ownRank(now)
	return connected && now < c.namesakeUntil
}

// weighNamesake enters the cluster's publisher among the name's, and reports whether its video may be used.
func (u *upstream) weighNamesake(now, arrived units.Instant) (usable bool) {
	c := u.camera
	outranked := c.outranked(now)
	if !u.outside || !outranked && !c.watchesNamesake(now) {
		return true
	}
	holder, other := u.namesake()
	if other {
		c.namesakeUntil = now.Add(namesakeFor)
		c.hearOf(now, arrived, "", control.Contender{Run: holder.Run, Name: holder.Name, Rank: holder.Rank, AgeMs: oldest.Milliseconds()})
	}
	return other && outranked
}
