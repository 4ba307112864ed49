package relay

import (
	"slices"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/session"
)

// The Bus says that a peer is gone only while some other is heard, since it may
// be the Bus that has gone. So the last peer to die never is. Neighbours' sessions tell the two apart.

// lostAfter is as long as a silent camera stays listed by its own relay.
const lostAfter = disclaimAfter

// alone reports whether no peer has been heard for a long while, by any means.
func (r *Relay) alone(now units.Instant) bool {
	return now.Sub(max(r.cluster.SilentSince(), r.reach.heard)) > lostAfter
}

// deaf reports whether news of cameras may not be getting here. A cut shows a second before the Bus is missed.
func (r *Relay) deaf(now units.Instant) bool {
	return r.cluster.Isolated(now) || r.reach.cutOff && r.cluster.SilentSince() < r.reach.heard.Add(cutAfter)
}

// lastOneLeft reports whether every peer has said that it was leaving, and no longer answers. The Bus then has nothing to carry.
func (r *Relay) lastOneLeft(now units.Instant) bool {
	return len(r.cluster.Loads(now)) == 0 && !slices.ContainsFunc(r.cluster.Unheard(now), func(peer Load) bool {
		return !peer.Draining || r.answers(now, peer.Address)
	})
}

// shrunk reports whether they have also left for good, as far as can be told: the operator has named none.
func (r *Relay) shrunk(now units.Instant) bool {
	return !slices.ContainsFunc(r.config.Peers, r.cluster.Knows) && r.lastOneLeft(now)
}

// lost reports whether a peer is dead or out of reach, and so are the cameras that it claimed.
func (r *Relay) lost(now units.Instant, relay session.Address) bool {
	if relay == r.config.Address || r.cluster.Current(now, relay) {
		return false
	}
	n := r.neighbours[relay]
	if n != nil && now.Sub(n.answered) < pullTimeout {
		return false
	}
	if r.cluster.Gone(relay) { // it may have lost only the Bus
		return r.alone(now) || n != nil && n.failed
	}
	return r.alone(now) || n != nil && now.Sub(max(n.answered, n.since)) > lostAfter
}

// unwatched returns the peers that the Bus has long been silent about, and that do not answer as neighbours. Most are none, so are never found to be lost.
func (r *Relay) unwatched(now units.Instant) (relays []session.Address) {
	if !r.cluster.Isolated(now) {
		return nil
	}
	return slices.DeleteFunc(r.Peers(), func(relay session.Address) bool {
		return r.answers(now, relay) || now.Sub(r.cluster.HeardAt(relay)) <= lostAfter
	})
}

// forsaken reports whether all that is left of a camera here is the session of a publisher that has long been silent.
func (c *camera) forsaken(now units.Instant) bool {
	s := c.publisher()
	return s != nil && !c.claimed && !c.flowing(now) && now.Sub(s.heard) > lostAfter
}

// missing reports whether no relay that answers has a camera. It may dial a peer to find out.
func (r *Relay) missing(now units.Instant, name string) bool {
	c, origin := r.cameras[name], r.origin(now, name)
	if c != nil && origin == r.config.Address && c.forsaken(now) {
		location, _ := r.cluster.Locate(name)
		origin = location.Relay
	}
	if r.cluster.Gone(origin) {
		r.neighbour(now, origin) // so that the next who asks is told the truth
	}
	nowhere := origin == "" || (r.lost(now, origin) || r.silent(now, origin)) && (c == nil || !c.flowing(now))
	if c != nil && slices.ContainsFunc(c.sources, func(s *source) bool {
		return s.standsBy(now) && (r.lost(now, s.partner) || r.silent(now, s.partner))
	}) {
		return false // its relay lives, beyond a cut, and a viewer who waits here has it come
	}
	if now < r.reach.witnessed[name] {
		return false
	}
	// Without the Bus, it may have turned up on any other relay, and with it on one that is astray.
	return nowhere && (!r.deaf(now) || r.alone(now) || r.allSilent(now)) && len(r.untold(now)) == 0 && len(r.doubted(now)) == 0
}
