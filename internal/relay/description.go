package relay

import (
	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/cluster"
	"github.com/steadycast/steadycast/internal/protocol/media"
)

// tellOfRival has the camera's viewers told whether a second publisher is sending, or that this is not known.
func (c *camera) tellOfRival(now units.Instant) {
	all := c.publishers(now)
	rival := media.Rival{Sending: all.ContestedOnEdge && c.uplink == nil} // or an edge would repeat its own word for ever
	if len(all.Others) > 0 {
		rival = media.Rival{Sending: true, Name: all.Others[0].Name}
	}
	rival.Unknown = !rival.Sending && c.mayHaveHiddenRival(now)
	c.video.AdoptRival(now, rival)
}

// mayHaveHiddenRival goes by who is silent to this relay, and to the camera's own, and by what other relays have lately claimed.
func (c *camera) mayHaveHiddenRival(now units.Instant) bool {
	if u := c.direct(now); u != nil && u.contestedUnknown && !c.local(now) {
		return true
	}
	return c.r.silence.of(now, c.r.cluster).MayHide(c.name) || c.r.cluster.Disputed(c.name) || c.r.clusterInDoubt(now)
}

// ClusterHearsAll tells an edge's relay until when to believe that no relay of its cluster is silent.
func (m *machine) ClusterHearsAll(until units.Instant) { m.edgeLink.clusterWholeUntil = until }

func (m *machine) clusterInDoubt(now units.Instant) bool {
	return m.isEdge() && now >= m.edgeLink.clusterWholeUntil
}

// recentSilence spares each camera's review a look at every member.
type recentSilence struct {
	cluster.Silence
	until units.Instant
}

func (s *recentSilence) of(now units.Instant, node *cluster.Node) cluster.Silence {
	if now >= s.until {
		s.Silence, s.until = node.Silence(now), now.Add(reviewEvery)
	}
	return s.Silence
}
