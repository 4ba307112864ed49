package relay

import (
	"slices"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/session"
)

// It takes seconds to find that a peer is astray, and as long for its roster to come when it is back.
// Meanwhile a camera may publish there unannounced, so the relay must not say that there is none.

// sightedFor lets a peer be dialled, and be found to be astray.
const sightedFor = dialTimeout + busLag

// sighting is the peer that the shell last found with a camera that was missing here.
type sighting struct {
	relay session.Address
	until units.Instant
}

// doubted returns the peers that are not known to be astray or out of reach, and whose cameras the Bus may not have told of.
func (r *Relay) doubted(now units.Instant) []session.Address {
	if r.cluster.Isolated(now) {
		return nil
	}
	relays := r.cluster.Doubted(now)
	for _, relay := range r.reach.absent {
		if r.cluster.Gone(relay) && r.answers(now, relay) {
			relays = append(relays, relay)
		}
	}
	untold := r.untold(now)
	return slices.DeleteFunc(relays, func(relay session.Address) bool {
		n := r.neighbours[relay]
		return n != nil && n.alias || slices.Contains(untold, relay)
	})
}

// Sighted says that a peer has answered, and has a camera that is wanted here. If it was taken for dead, it may have others.
func (r *Relay) Sighted(now units.Instant, relay session.Address) {
	if !r.cluster.Current(now, relay) && r.neighbour(now, relay) != nil {
		r.reach.sighted = sighting{relay, now.Add(sightedFor)}
	}
}

// Outlook is a Catalogue, with what it may lack, as of one instant.
type Outlook struct {
	Catalogue
	Isolated                   bool
	Astray, Doubted, Unreached []session.Address
	// Unwatched are the peers of which nothing has long said whether they live.
	Unwatched []session.Address
	Relays    []session.Address // all that clients may be sent to, this one too
	// Heirs are the peers that may have a camera which is between two claims.
	Heirs  []session.Address
	Census Census
}

// Outlook returns what a list of cameras is made from.
func (r *Relay) Outlook(now units.Instant) Outlook {
	var heirs []session.Address
	if r.unsettled(now) {
		heirs = r.heardPeers(now)
	}
	return Outlook{
		r.Catalogue(now), r.deaf(now) && !r.shrunk(now), r.untold(now), r.doubted(now), append(r.unreached(now), r.justBack(now)...),
		r.unwatched(now), append(r.butStrangers(now, r.Peers()), r.config.Address), heirs, r.census(now),
	}
}

// justBack returns the peers off the Bus that have lately answered after a silence. Their cameras may be
// dialling them again, which what they last said would not show. So clients go on asking them for a while.
func (r *Relay) justBack(now units.Instant) (relays []session.Address) {
	for _, relay := range r.reach.absent {
		if n := r.neighbours[relay]; r.cluster.Gone(relay) && r.answers(now, relay) && !n.alias && n.regained != 0 && now.Sub(n.regained) < sightedFor {
			relays = append(relays, relay)
		}
	}
	return relays
}
