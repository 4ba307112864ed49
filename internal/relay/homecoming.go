package relay

import (
	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/cluster/placement"
	"github.com/steadycast/steadycast/internal/protocol/session"
)

// Viewers whom a fault has taken to another region are handed back once their own is up. Each of them costs a copy
// between regions, and its repairs take the whole way.

// hearOfHome takes the relay that a viewer names as its nearest. Its region is kept, since that may come back with other relays.
func (w *watcher) hearOfHome(relay session.Address) {
	if zone := w.r.zoneOf(relay); zone != "" {
		w.home = zone.Region()
	}
	if w.abroad() && w.feed != nil {
		w.feed.Abroad()
	}
}

// abroad reports whether the viewer has said that it belongs in another region.
func (w *watcher) abroad() bool { return w.home != "" && w.home != w.r.config.Zone.Region() }

// homebound reports whether it stands by there.
func (w *watcher) homebound() bool { return w.abroad() && w.r.zoneOf(w.partner).Region() == w.home }

// sendViewersHome starts a move of at most so many viewers to their own region, and returns how many it is of.
func (c *camera) sendViewersHome(now units.Instant, most int) int {
	if most <= 0 || c.publisher() != nil && c.belongsOn(now, nil).Open { // they go with the camera first
		return 0
	}
	tried := map[string]bool{}
	for _, first := range c.watchers {
		if !first.abroad() || tried[first.home] {
			continue
		}
		tried[first.home] = true
		to := c.entranceTo(now, first.home)
		if !c.r.calm.settled(now, to.Address) && !c.stranded() {
			continue
		}
		var some []*watcher
		for _, w := range c.watchers {
			if w.home == first.home && w.seated && len(some) < min(most, to.Free/2) { // other relays are sending theirs too
				some = append(some, w)
			}
		}
		if len(some) > 0 {
			c.moveSome(now, to.Address, some)
			return len(some)
		}
	}
	return 0
}

// entranceTo returns the relay of a region that is to have the camera's viewers, or the zero Relay.
func (c *camera) entranceTo(now units.Instant, region string) (none placement.Relay) {
	r := c.r
	origin := r.describe(now, c.origin(now))
	if origin.Zone.Region() != region && r.config.Asymmetry != 0 { // see keepsNear
		return none
	}
	there := append(placement.Fleet{origin}, r.fleet(now, c.order())...).Where(func(p placement.Relay) bool { return p.Open && !p.Short && p.Zone.Region() == region })
	return there.WithRoom(min(c.seated, joinsPerDoor))
}
