package relay

import (
	"slices"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/session"
)

// A peer is astray if it is gone from the Bus and yet answers as a neighbour: it has lost
// the Bus, or the Bus is split. Any camera may publish there unannounced, so it is asked directly.

const (
	// A peer that is gone, and has failed to answer, is dialled again this often.
	probeEvery = 5 * time.Second
	// One that is back from a cut or a pause is given this long to be heard on the Bus too.
	busLag = 1500 * time.Millisecond
)

// probe keeps a session to each peer that is gone from the Bus, if it will have one.
func (r *Relay) probe(now units.Instant) {
	for _, relay := range r.reach.absent {
		if n := r.neighbours[relay]; r.cluster.Gone(relay) && (n == nil || !n.failed || now.Sub(n.dialled) >= probeEvery) {
			r.neighbour(now, relay)
		}
		if r.isAstray(now, relay) && !slices.Contains(r.reach.strayed, relay) {
			r.reach.strayed = append(r.reach.strayed, relay)
		}
	}
	r.reach.strayed = slices.DeleteFunc(r.reach.strayed, func(relay session.Address) bool {
		n := r.neighbours[relay]
		return n == nil || n.alias || !r.cluster.Outdated(relay)
	})
}

func (r *Relay) isAstray(now units.Instant, relay session.Address) bool {
	n := r.neighbours[relay]
	return n != nil && !n.alias && r.cluster.Gone(relay) && now.Sub(n.answered) < pullTimeout && now.Sub(n.regained) > busLag
}

// NoteAlias says that the relay which answers at an address goes by another name.
// Until that name is known here, the address is the only way to it.
func (r *Relay) NoteAlias(address, name session.Address) {
	if n := r.neighbours[address]; n != nil && n.open && (name == r.config.Address || r.cluster.Knows(name)) {
		n.alias = true
	}
}

// astray returns the peers that are.
func (r *Relay) astray(now units.Instant) (relays []session.Address) {
	for _, relay := range r.reach.absent {
		if r.isAstray(now, relay) {
			relays = append(relays, relay)
		}
	}
	return relays
}

// untold returns the peers that answer, and whose cameras the Bus has not told of since they went astray.
// That outlasts a pause of theirs, and their first beats.
func (r *Relay) untold(now units.Instant) (relays []session.Address) {
	for _, relay := range r.reach.strayed {
		if n := r.neighbours[relay]; n != nil && now.Sub(n.answered) < pullTimeout {
			relays = append(relays, relay)
		}
	}
	if s := r.reach.sighted; now < s.until && !slices.Contains(relays, s.relay) {
		relays = append(relays, s.relay)
	}
	return relays
}

// NoteCameras takes a peer's own word for which cameras publish to it.
func (r *Relay) NoteCameras(now units.Instant, relay session.Address, names []string) {
	r.cluster.Narrow(now, relay, names)
}

// hiddenFor returns for how long a peer that is astray may have had a rival to s that could
// be asked about. It is false if the Bus, while it still heard them, would have told of any.
func (c *camera) hiddenFor(now units.Instant, s *source) (time.Duration, bool) {
	r, news := c.r, max(s.began, s.backAt)
	since, hidden := news, false
	for _, relay := range r.astray(now) {
		if s.yieldsTo != 0 || news > r.cluster.HeardAt(relay).Add(-busDoubt) {
			since, hidden = max(since, r.neighbours[relay].regained), true
		}
	}
	return now.Sub(since), hidden
}

// searchAstray keeps up the search where the Bus would not tell of the camera's return, however
// rare sweeps have become. Missing cameras take turns, as they do when all sweeps are blind.
func (c *camera) searchAstray(now units.Instant) {
	r := c.r
	if now < c.strayAt || r.cluster.Isolated(now) {
		return
	}
	if untold := r.untold(now); len(untold) > 0 {
		c.strayAt = max(now.Add(blindSweep), r.reach.straysBusy)
		r.reach.straysBusy = c.strayAt.Add(time.Duration(min(len(untold), sweepWidth+1)) * blindOffer)
		c.sweepAmong(now, untold)
	}
}

// sweepAmong is a sweep of peers that are astray, which come last in the camera's order.
func (c *camera) sweepAmong(now units.Instant, astray []session.Address) {
	if len(astray) == 0 {
		return
	}
	order := slices.DeleteFunc(slices.Clone(c.order()), func(relay session.Address) bool { return !slices.Contains(astray, relay) })
	c.sweepOver(now, order, 1, &c.straySweeps)
}
