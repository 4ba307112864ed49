package relay

import (
	"cmp"
	"slices"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/control"
)

// A name may have a publisher on an edge, and another in the cluster. The edge's relays then keep a pull open, which
// names the cluster's. That one is shown while its video is on time, if its rank is higher, or is equal and it began later,
// or if the edge's has no timely video.

// namesakeFor is how long word of the cluster's publisher keeps that pull open.
const namesakeFor = 10 * time.Second

// NamesakeUpstream says that the cluster has a publisher of its own under that name.
func (m *machine) NamesakeUpstream(now units.Instant, name string) {
	if c := m.cameras[name]; c != nil {
		c.namesakeUntil = now.Add(namesakeFor)
	}
}

// ShowsOwn reports whether a publisher of the edge's has that name there. One that is outranked has not, and is not forwarded.
func (m *machine) ShowsOwn(now units.Instant, name string) bool {
	_, located := m.cluster.Locate(name)
	return located || m.cameras[name] != nil && m.cameras[name].local(now)
}

// connected reports whether a publisher has a session here, be it only a standby.
func (c *camera) connected(now units.Instant) bool {
	return slices.ContainsFunc(c.sources, func(s *source) bool { return now.Sub(s.heard) < standbySilence })
}

// contends reports whether a publisher is connected here, and has lately sent timely video to any of the edge's relays, or has only just come.
func (s *source) contends(now units.Instant) bool {
	c, goneBy := s.camera, s.camera.goneBy(now)
	return now.Sub(s.heard) < standbySilence && (!s.withheld && max(s.sentAt, s.videoAt, s.foundAt) > goneBy || c.onPeerAt > goneBy)
}

// ownRank returns the highest of the publishers that contend here, if any does.
func (c *camera) ownRank(now units.Instant) (rank uint32, contends bool) {
	for _, s := range c.sources {
		if s.contends(now) {
			rank, contends = max(rank, s.rank), true
		}
	}
	return rank, contends
}

// namesake returns the publisher that a pull from the cluster brings, unless that is this edge's own, come back.
func (u *upstream) namesake() (control.Publisher, bool) {
	if !u.outside || u.publishers == nil {
		return control.Publisher{}, false
	}
	return u.publishers.Holder, !u.camera.isOwn(u.publishers.Holder)
}

func (c *camera) isOwn(p control.Publisher) bool {
	return slices.ContainsFunc(c.sources, func(s *source) bool {
		return s.run == p.Run || s.ingest != nil && control.Run(s.ingest.Timeline()) == p.Run
	})
}

// outranked reports whether the cluster's publisher is to be shown in place of those that are connected here.
// One that the cluster would show in its place is not, or it would never be forwarded.
func (c *camera) outranked(now units.Instant) bool {
	rank, contends := c.ownRank(now)
	if contends && c.r.config.Edge.Rank != nil {
		rank = max(rank, c.r.config.Edge.Rank(c.name))
	}
	return c.connected(now) && slices.ContainsFunc(c.upstreams, func(u *upstream) bool {
		holder, other := u.namesake()
		if !other {
			return false
		}
		better := holder.Rank > rank || holder.Rank == rank && c.beganLast(now, holder.Run)
		return now.Sub(u.timelyAt) < goneAfter && (better && !c.crossing.blocked || !contends) && !u.ingest.Far()
	})
}

// sendingInVain returns the publisher that would be shown, were it not outranked.
func (c *camera) sendingInVain(now units.Instant) *source {
	if !c.outranked(now) {
		return nil
	}
	return c.sending(now)
}

// beganLast reports whether the cluster's publisher is later than all of the edge's. The relay that one of those
// sends to decides that, and the others go by its claim: they might order two close beginnings differently.
func (c *camera) beganLast(now units.Instant, run control.Run) bool {
	const closeCall = time.Second
	theirs, known := c.supplied.find(run)
	rank, _ := c.ownRank(now)
	return known && !c.onPeer(now) && !slices.ContainsFunc(c.sources, func(s *source) bool {
		began := s.began
		if s.epoch == control.Standby {
			began = began.Add(-closeCall)
		}
		return s.contends(now) && s.rank == rank && s.yieldsTo != run && began >= theirs.began
	})
}

// watchesNamesake reports whether a pull from the cluster is wanted, though the camera is in the edge.
func (c *camera) watchesNamesake(now units.Instant) bool {
	return c.connected(now) && now < c.namesakeUntil
}

// weighNamesake enters the cluster's publishers among the name's, and reports whether the video of its holder may be used.
// Those that are not to be shown are entered as withheld, so that they are named and displace nobody.
func (u *upstream) weighNamesake(now, arrived units.Instant, flowing bool) (usable bool) {
	c := u.camera
	if p := u.publishers; p != nil && p.HolderAgeMs != 0 {
		c.supplied.merge(contender{run: p.Holder.Run, began: before(arrived, p.HolderAgeMs), sentAt: arrived}.observation())
		c.supplied.expire(now.Add(-rememberFor))
	}
	holder, other := u.namesake()
	if other && flowing && !u.ingest.Ladder().Source.Withheld() {
		u.timelyAt = arrived
	}
	outranked := c.outranked(now)
	if !u.outside || !outranked && !c.watchesNamesake(now) {
		return true
	} else if u.publishers == nil {
		return false
	}
	for _, p := range append([]control.Publisher{holder}, u.publishers.Others...) {
		if c.isOwn(p) {
			continue
		}
		word := control.Contender{Run: p.Run, Name: p.Name, Rank: p.Rank, AgeMs: oldest.Milliseconds(), Withheld: p != holder || !outranked}
		if !word.Withheld {
			word.SilentMs, word.AgeMs = arrived.Sub(u.timelyAt).Milliseconds(), cmp.Or(u.publishers.HolderAgeMs, word.AgeMs)
			if was, _ := c.contenders.find(p.Run); was.withheld { // or it would keep the age that it was entered with
				c.contenders.forget(was.contender)
			}
		}
		c.namesakeUntil = now.Add(namesakeFor)
		c.hearOf(now, arrived, "", word)
	}
	return other && outranked
}

// outrankedCameras returns the names in the tokens of the publishers that are connected here in vain, by camera.
func (m *machine) outrankedCameras(now units.Instant) map[string]string {
	names := map[string]string{}
	for _, c := range m.cameras {
		for _, s := range c.sources {
			if now.Sub(s.heard) < standbySilence && c.outranked(now) {
				names[c.name] = s.name
			}
		}
	}
	return names
}
