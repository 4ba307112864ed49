package relay

import (
	"slices"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/cluster"
	"github.com/steadycast/steadycast/internal/protocol/media"
	"github.com/steadycast/steadycast/internal/protocol/session"
)

// Statement returns what this relay can say of cameras at first hand.
func (m *machine) Statement(now units.Instant) cluster.Statement {
	t := cluster.Statement{Address: m.config.Address, Here: []string{}, Awaited: m.cluster.Awaited(), JustStarted: m.cluster.JustStarted(now), Videos: map[string]media.Description{}}
	for name, c := range m.cameras {
		_, located := m.cluster.Locate(name)
		alive := func(s *source) bool { return now.Sub(s.heard) < standbySilence }
		expected := func(s *source) bool {
			moved := s.epoch > 1 && alive(s) && now.Sub(s.videoAt) < cluster.ExpectedFor && !s.saysItIsIdle()
			// As a rule the Bus would have told of video at the other end.
			return moved || s.standsBy(now) && (located || m.cluster.Unsettled(now) || !m.cluster.Current(now, s.partner))
		}
		switch s := c.publisher(); {
		case (c.claimed || located) && c.origin(now) == m.config.Address && !c.forsaken(now):
			t.Here = append(t.Here, name)
			if video := c.video.Description(now); video != (media.Description{}) {
				t.Videos[name] = video
			}
		case slices.ContainsFunc(c.sources, expected), c.hasSpare(now):
			t.Expected = append(t.Expected, name)
		case s != nil && alive(s) && !c.claimed:
			t.Idle = append(t.Idle, name)
		}
		if now < c.edgeSpareUntil || c.sendingInVain(now) != nil {
			t.Outranked = append(t.Outranked, name)
		}
	}
	for name, until := range m.betweenRuns {
		if now < until {
			t.Outranked = append(t.Outranked, name)
		}
	}
	return t
}

// saysItIsIdle reports whether a publisher that has started here has no picture, by its own word. An edge's relay may only be waiting for one.
func (s *source) saysItIsIdle() bool {
	ladder := s.ingest.Ladder()
	parked := ladder.Serial != 0 && !ladder.Source.Withheld() && !slices.ContainsFunc(ladder.Rungs[:], func(r media.Rung) bool { return r.Live })
	return !s.relayed && (parked || s.ingest.Blank())
}

// hasSpare reports whether a publisher is sending here that will have the name if its rival has gone.
func (c *camera) hasSpare(now units.Instant) bool {
	s := c.sending(now)
	return s != nil && (s.barred || !c.claimed) && !c.outranked(now)
}

// forsaken reports whether all that is left of a camera here is the session of a publisher that has long been silent.
func (c *camera) forsaken(now units.Instant) bool {
	s := c.publisher()
	return s != nil && !c.claimed && !c.flowing(now) && now.Sub(s.heard) > disclaimAfter
}

// longIdle reports whether a camera is connected here, but has had no picture for so long that the other relays deny it.
func (c *camera) longIdle(now units.Instant) bool {
	s := c.publisher()
	return s != nil && !c.claimed && !c.flowing(now) && now.Sub(s.videoAt) > disclaimAfter
}

// missing reports whether no relay that answers has a camera.
func (r *Relay) missing(now units.Instant, name string) bool {
	silent := func(relay session.Address) bool { return r.outOfReach(now, relay) && !r.cluster.Current(now, relay) }
	c, origin := r.cameras[name], r.origin(now, name)
	if c != nil && origin == r.config.Address && (c.forsaken(now) || c.longIdle(now)) {
		location, _ := r.cluster.Locate(name)
		origin = location.Relay
	}
	if c != nil && slices.ContainsFunc(c.sources, func(s *source) bool { return s.standsBy(now) && silent(s.partner) }) {
		return false // its relay lives, beyond a cut, and a viewer who waits here has it come
	}
	if c != nil && r.isEdge() && now < c.calledUntil {
		return false
	}
	nowhere := origin == "" || silent(origin) && (c == nil || !c.flowing(now))
	return nowhere && !r.cluster.MayTurnUp(now, name)
}

// Deny returns the last word on a camera that Admit took for missing, once a cluster.Node.RollCall is done.
// That is nil if some relay has the camera or expects it, and the offer may then be made again.
func (r *Relay) Deny(now units.Instant, camera string, call *cluster.Round) *session.Refusal {
	refusal := r.cluster.Deny(now, camera, call, r.Statement(now))
	if relay := r.cluster.Sighted(now, camera); !r.cluster.Current(now, relay) {
		r.neighbour(now, relay) // it was taken for dead, and may have others
	}
	return r.unlessBeyondAnEdge(now, camera, refusal)
}
