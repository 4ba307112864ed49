package relay

import (
	"cmp"
	"slices"
	"time"

	"github.com/steadycast/steadycast/internal/base/agenda"
	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/session"
)

const (
	// A relay listens for this many others, so that two may be down without its
	// taking itself for cut off. With only one, it could not tell which of the two was.
	sentinels     = 3
	sentinelEvery = 60 * time.Millisecond
	// cutAfter, with a round trip, spans three of their answers.
	cutAfter = 3 * sentinelEvery
	// If only one was still answering, its silence may as well be its own hiccup. That is waited out for loneCutAfter.
	loneCutAfter = 500 * time.Millisecond
)

// reach is whether the relay can talk to the rest of the cluster. Silent pulls
// could not tell it, since their relays may have died. Nor could the Bus, which
// may be down.
//
// A relay that is cut off says so, and serves on. Those of its cameras that are
// needed elsewhere leave for a relay that is not, and their viewers go too.
type reach struct {
	agenda.Task
	sentinels    []session.Address
	straysBusy   units.Instant // until when missing cameras have taken turns to ask them
	chosenFor    uint64        // the version of the cluster's membership
	began, heard units.Instant
	healed       units.Instant // when it last stopped being cut off
	regained     units.Instant // when a peer last answered after a silence
	connectedAt  units.Instant // when it was last connected
	cutOff       bool
	lone         bool // only one peer had been answering, so the silence is no proof of an outage of its own
	connected    bool // to any sentinel
	// unadvertised says that the Bus had failed first, so others may not know what is here.
	unadvertised bool
}

// listen starts listening for the sentinels, which are given time to answer.
func (r *Relay) listen(now units.Instant) {
	r.reach.Run, r.reach.Note, r.reach.began = r.advanceReach, ownLoop, now
	r.agenda.Set(&r.reach.Task, now)
}

func (r *Relay) advanceReach(now units.Instant) units.Instant {
	s := &r.reach
	if version := r.cluster.Version(); s.sentinels == nil || s.chosenFor != version {
		// Each relay has its own order, so none is listened for by all.
		s.sentinels = r.chooseSentinels()
		s.chosenFor = version
	}
	var rtt time.Duration
	s.connected = false
	for _, relay := range s.sentinels {
		if n := r.neighbour(now, relay); n != nil {
			n.hurry(now)
			rtt, s.connected = max(rtt, n.rtt), s.connected || n.open
		}
	}
	if s.connected {
		s.connectedAt = now
	}
	r.cluster.Probe(now, func(relay session.Address) { r.neighbour(now, relay) })
	r.cluster.Poll(now)
	r.keepAuditing(now)
	since := cmp.Or(s.heard, s.began.Add(dialTimeout))
	if !s.cutOff { // while the relay stood still it asked nobody
		since = max(since, r.lag.stalledAt, r.waiting.keptAt)
	}
	patience := cutAfter
	if !s.cutOff { // one whose own cut is still healing has heard only one peer for that reason
		s.lone = (s.healed == 0 || now.Sub(s.healed) > dialTimeout) && r.heardLastFromOne(cutAfter+rtt)
	}
	if s.lone && !s.cutOff {
		patience = loneCutAfter
	}
	if cut := len(s.sentinels) > 1 && now.Sub(since) > patience+rtt; cut != s.cutOff {
		// A cut heals one session at a time, so the relay may relapse before the
		// Bus is back. That is the same cut, and no reason for cameras to leave.
		if s.cutOff = cut; !cut {
			s.healed = now
		} else if s.healed == 0 || now.Sub(s.healed) > dialTimeout {
			s.unadvertised = r.cluster.Isolated(now)
		}
		r.cluster.Announce(now) // which may still be heard
		for _, c := range r.camerasByName() {
			c.r.apartOn(now, c.reviewNow)
		}
	}
	r.watchHealth(now)
	return now.Add(sentinelEvery / 2)
}

// heardLastFromOne reports whether exactly one peer answered within a span before the last answer.
func (m *machine) heardLastFromOne(span time.Duration) bool {
	peers := 0
	for _, n := range m.neighbours {
		if n.heard != 0 && m.reach.heard.Sub(n.heard) <= span {
			peers++
		}
	}
	return peers == 1
}

// noRefuge is what Pongs say. A relay that has just started behind a cut takes seconds to be sure
// of that, and the cameras of another that is cut off must not flee to it meanwhile.
func (s *reach) noRefuge() bool { return s.cutOff || s.heard == 0 && len(s.sentinels) > 1 }

// reviewFlight decides whether a camera must leave a relay that is cut off. It
// stays only while all who watch it are here, and any who come can be sent here.
func (c *camera) reviewFlight(now units.Instant) {
	r := c.r
	c.fleeing = r.reach.cutOff && (c.fleeing || c.unadvertised() || r.draining() || r.free() <= 0 ||
		slices.ContainsFunc(c.downstreams, func(d *downstream) bool { return d.need.Viewers > 0 }) ||
		!slices.ContainsFunc(c.watchers, func(w *watcher) bool { return now.Sub(w.heard) < unseatAfter/3 }))
}

// unadvertised reports whether the others may not know that the camera is here:
// the Bus had failed before the cut, or the camera came too late for its claim to get out.
func (c *camera) unadvertised() bool {
	return c.r.reach.unadvertised || c.claimed && c.r.reach.heard.Sub(c.claimedAt) < cutAfter
}

// restartedBehindACut reports whether a publisher begins where the camera was when the cut came.
// If the others have had it since, its standby will say so.
func (c *camera) restartedBehindACut(now units.Instant, s *source) bool {
	return c.r.reach.cutOff && c.heldAt > c.r.reach.heard && s.epoch <= 1
}
