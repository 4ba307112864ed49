package relay

import (
	"cmp"
	"maps"
	"slices"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/cluster/placement"
	"github.com/steadycast/steadycast/internal/protocol/session"
)

// Moves wait for calm. In a large fleet some relay has always just come or gone, which changes little for the others. So the cluster is
// disturbed only when one in disturbedPart of a region's relays, or of all, are unsettled. Nothing is moved to a relay that is unsettled itself.
// See journal/decisions/speed/the-slow-phases.md.
const disturbedPart = 5

// calm is since when each relay has been as it is.
type calm struct {
	version           uint64
	changed, troubled units.Instant // the cluster's membership, and this relay
	relays            map[session.Address]seenRelay
}

// seenRelay is how a relay was last seen, and when it last came, went or had trouble.
type seenRelay struct {
	presence
	at units.Instant
}

// presence is what the cluster's Version stands for, of one relay.
type presence struct {
	usable bool
	zone   placement.Zone
	weight int
}

// changedAt returns when the cluster's membership was first seen to be as it is.
func (m *machine) changedAt(now units.Instant) units.Instant {
	c := &m.calm
	if version := m.cluster.Version(); version != c.version {
		c.version, c.changed = version, now
	}
	return c.changed
}

// leftAt returns when a relay that is out of service was first seen to be so, whatever others have done since.
func (m *machine) leftAt(now units.Instant, relay session.Address) units.Instant {
	if seen := m.calm.relays[relay]; seen.at != 0 && !seen.usable {
		return seen.at
	}
	return m.changedAt(now)
}

// reviewCalm notes which of the fleet's relays have come or gone, are out of touch, or are impaired and yet in service.
func (r *Relay) reviewCalm(now units.Instant, fleet placement.Fleet, self placement.Relay) {
	c, changed := &r.calm, r.changedAt(now)
	if !self.Open || r.reach.cutOff || r.lag.behind() || impairedInService(r.Load()) {
		c.troubled = now
	}
	relays := make(map[session.Address]seenRelay, len(fleet))
	for _, p := range fleet {
		load, s := r.cluster.LastLoad(p.Address), c.relays[p.Address]
		if is := (presence{r.cluster.Usable(p.Address), load.Zone, load.Weight}); is != s.presence {
			s = seenRelay{is, max(s.at, changed)}
		}
		if s.usable && (!p.Open || impairedInService(load)) {
			s.at = now
		}
		relays[p.Address] = s
	}
	c.relays = relays
}

// since returns when the cluster was last disturbed, for a relay of that zone.
func (c *calm) since(zone placement.Zone) units.Instant {
	all := slices.Collect(maps.Values(c.relays))
	near := slices.DeleteFunc(slices.Clone(all), func(s seenRelay) bool { return !s.zone.Near(zone) })
	small := len(all) <= smallRegion
	return max(c.troubled, disturbedAt(all, small), disturbedAt(near, small))
}

// disturbedAt returns the last time since which too many of the relays have been unsettled. In a small cluster, one is too many.
func disturbedAt(relays []seenRelay, small bool) units.Instant {
	if len(relays) == 0 {
		return 0
	}
	slices.SortFunc(relays, func(a, b seenRelay) int { return cmp.Compare(b.at, a.at) })
	if small {
		return relays[0].at
	}
	return relays[max(len(relays)/disturbedPart, 1)-1].at
}

// settled reports whether a relay has been as it is for long enough to be sent viewers who are well where they are.
func (c *calm) settled(now units.Instant, relay session.Address) bool {
	s := c.relays[relay]
	return s.at == 0 || now.Sub(s.at) >= calmFor
}

// impairedInService reports whether a relay is impaired, and yet ready since the others cannot do without it.
func impairedInService(load Load) bool { return load.Ready && load.Health.Impairment() != "" }
