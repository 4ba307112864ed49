package relay

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/cluster/placement"
	"github.com/steadycast/steadycast/internal/protocol/session"
)

// A relay that has a zone orders its peers by region and size, and has its clients stand by in other zones.
// Package placement decides; this file gives it the facts.

// reseatTurns is over how many seconds standbys go to a zone that has come up.
const reseatTurns = 4

// reroutedBy is more than a round trip on the mesh can gain by waiting for its acknowledgement.
const reroutedBy = 30 * time.Millisecond

// regions is how far away the cluster's regions are.
type regions struct {
	least   map[string]time.Duration // the shortest round trip to each
	nearest []string
	changes uint64 // of that
}

func (m *machine) zoned() bool { return m.config.Zone != "" }

// measureRegions keeps the other regions in order of distance.
func (r *Relay) measureRegions(now units.Instant) units.Instant {
	least := map[string]time.Duration{}
	for peer, rtt := range r.direct.RoundTrips() {
		region := r.zoneOf(peer).Region()
		least[region] = min(cmp.Or(least[region], rtt), rtt)
	}
	for _, peer := range r.Peers() { // the old one stands, so that the order is steady, unless every route has become far longer
		region := r.zoneOf(peer).Region()
		if old := r.regions.least[region]; old > 0 && least[region] < old*3/2+reroutedBy {
			least[region] = min(cmp.Or(least[region], old), old)
		}
	}
	nearest := slices.SortedFunc(maps.Keys(least), func(a, b string) int {
		return cmp.Or(cmp.Compare(least[a], least[b]), cmp.Compare(a, b))
	})
	if !slices.Equal(nearest, r.regions.nearest) {
		r.regions.changes++
	}
	r.regions.least, r.regions.nearest = least, nearest
	r.published.stale = true
	r.reviewRefuges(now)
	return now.Add(time.Second)
}

func (r *Relay) zoneOf(relay session.Address) placement.Zone {
	if relay == r.config.Address {
		return r.config.Zone
	} else if r.apart() {
		return r.published.Load().zones[relay]
	}
	return r.cluster.LastLoad(relay).Zone
}

// rank puts relays in a camera's order. With zones that begins in the region where the camera is, or else in this one.
func (r *Relay) rank(name string, relays []session.Address) []session.Address {
	if !r.zoned() {
		return placement.Order(name, relays)
	}
	fleet := make(placement.Fleet, len(relays))
	for i, relay := range relays {
		load := r.cluster.LastLoad(relay)
		if relay == r.config.Address {
			load.Zone = r.config.Zone
		}
		fleet[i] = placement.Relay{Address: relay, Zone: load.Zone, Weight: cmp.Or(load.Weight, r.config.Capacity)}
	}
	return placement.Rank(name, fleet, r.regionsFor(name)).Addresses()
}

// regionsFor returns the regions in a camera's order. Relays that have no zone are taken to be near, as they are while a cluster is being given zones.
func (r *Relay) regionsFor(name string) []string {
	return append([]string{r.regionOf(name), r.config.Zone.Region(), ""}, r.regions.nearest...)
}

// regionOf returns the region that a camera publishes in, or else this one.
func (r *Relay) regionOf(name string) string {
	if location, _ := r.cluster.Locate(name); r.zoned() && !r.Publishes(name) && r.zoneOf(location.Relay) != "" {
		return r.zoneOf(location.Relay).Region()
	}
	return r.config.Zone.Region()
}

// describe returns what is known of a relay, which may be this one.
func (r *Relay) describe(now units.Instant, relay session.Address) placement.Relay {
	if relay == r.config.Address {
		return placement.Relay{Address: relay, Zone: r.config.Zone, Weight: max(r.capacity(), 1), Open: r.Ready(), Short: r.short(true), Free: r.free(), Room: r.room()}
	}
	return r.cluster.Describe(now, relay)
}

func (r *Relay) fleet(now units.Instant, relays []session.Address) placement.Fleet {
	fleet := make(placement.Fleet, 0, len(relays))
	for _, relay := range relays {
		fleet = append(fleet, r.describe(now, relay))
	}
	return fleet
}

// failureDomain returns what a relay's standbys are counted under: its zone, if both relays have one.
func (r *Relay) failureDomain(relay session.Address) session.Address {
	if zone := r.zoneOf(relay); zone != "" && r.zoned() && zone != r.config.Zone {
		return session.Address(zone)
	}
	return relay
}

// lastResort reports whether to accept a standby that cannot be promised a seat for the loss of its failure domain. Seats are
// kept for the largest loss that the other zones could absorb: of its zone, or else of its relay. Beyond that it is accepted
// even by a relay that is full. A seat may come free, and meanwhile it can tell a dead relay from its own link.
func (r *Relay) lastResort(now units.Instant, address session.Address) bool {
	if !r.zoned() {
		return false
	}
	fleet, primary := r.fleet(now, append(r.Peers(), r.config.Address)), r.describe(now, address)
	standbys := fleet.Standbys(primary)
	switch {
	case !standbys.Has(r.config.Address): // it is being moved here, or has found no better
		return r.free() > 0
	case standbys.Absorbs(fleet.Where(func(p placement.Relay) bool { return r.failureDomain(p.Address) == r.failureDomain(address) })):
		return false
	case now < r.exodus.until.Add(calmFor): // after a fault every viewer needs a standby, and has no time to try several
	case standbys.Absorbs(placement.Fleet{primary}):
		promised := 0
		for _, c := range r.cameras {
			promised += c.backing[address]
		}
		return promised < r.free()
	}
	return true
}

// acrossZones returns a route that outlasts this relay's zone. sources are the relays that have the camera, or would next.
func (c *camera) acrossZones(now units.Instant, sources []session.Address, dry bool) []session.Address {
	r := c.r
	fleet, self := r.fleet(now, r.butStrangers(now, c.order())), r.describe(now, r.config.Address)
	sources = firstDistinct(routeLength, self.Address, slices.Clone(r.butStrangers(now, sources)))
	var afar []session.Address
	if !c.local(now) && fleet.StandsByNear(self) { // a standby here has a pull of its own
		afar = slices.DeleteFunc(slices.Clone(sources), func(s session.Address) bool { return !r.far(s) })
		sources = slices.DeleteFunc(sources, r.far)
	}
	if c.standby = c.chooseStandby(now, self, fleet, r.fleet(now, sources), dry); !dry {
		sources, afar = nil, afar[:min(len(afar), 1)]
	}
	if c.isCopy(now) { // or all copies would have the same second choice
		twins := append(fleet.Twins(self), fleet.Refuge(self)...)
		fleet = append(twins, fleet.Where(func(p placement.Relay) bool { return !twins.Has(p.Address) })...)
	}
	fallbacks := fleet.Fallbacks(self, r.describe(now, c.standby))
	if len(afar) > 0 && !dry { // a viewer that its standby has no seat for takes the next
		sources = fallbacks[:1]
	}
	// The hash's choice then comes second, for a viewer whose handshake with the first loses a packet.
	if refuge, i := c.plannedRefuge, slices.IndexFunc(fallbacks, r.far); i >= 0 && r.describe(now, refuge).Open {
		fallbacks = slices.Concat(fallbacks[:i], []session.Address{refuge}, fallbacks[i:])
		if len(afar) > 0 && !dry {
			afar = slices.Insert(afar, 0, refuge)
		}
	}
	return r.putFirst(slices.Concat([]session.Address{c.standby}, sources, afar), fallbacks)
}

// chooseStandby keeps to its last choice while that will do, since a new one costs each client a handshake.
func (c *camera) chooseStandby(now units.Instant, self placement.Relay, fleet, sources placement.Fleet, dry bool) session.Address {
	standbys, isCopy, pressed := fleet.Standbys(self), c.isCopy(now), dry || c.leaving(now)
	if slices.ContainsFunc(standbys, func(s placement.Relay) bool { return s.Free > 0 }) {
		// Where most relays are full, all standbys would move to the few that are not, which could neither seat nor bear them.
		stays := c.r.pressure.busy.on && standbys.Overbooked()
		standbys = slices.DeleteFunc(standbys, func(s placement.Relay) bool { return s.Free <= 0 && !(stays && s.Address == c.standby) })
	}
	source := sources.First(func(s placement.Relay) bool {
		apart := standbys.Has(s.Address)
		return pressed || len(standbys) == 0 || apart && now >= c.reseatUntil && (s.Room > 0 || s.Address == c.standby || c.local(now))
	})
	twin := func() session.Address { return fleet.Twins(self).WithRoom(max(c.seated, self.Weight/hotShare)).Address }
	switch {
	case c.move.to != "":
		return c.move.to
	case c.needsTwin() && !pressed && len(standbys) > 0:
		// Its standby is early in the order, and so about to get a share of the crowd as well.
		c.twinned, c.reseatUntil = true, now.Add(aimFor)
		return twin()
	case source.Address != "" && !isCopy:
		return source.Address
	case standbys.Has(c.standby), len(standbys) == 0:
		return c.standby
	}
	c.memo.provisional = true
	switch {
	case c.awaitsTurn(now), c.awaitsTurnToLeave(now):
		return c.standby
	case isCopy:
		return twin()
	}
	return standbys.WithRoom(c.seated).Address
}

// needsTwin reports whether a crowd is joining a camera that publishes here, and has yet to be given a standby of its own.
func (c *camera) needsTwin() bool { return c.claimed && c.claim.Doors > 2 && !c.twinned }

// awaitsTurn reports whether standbys that work are to stay a little longer. When a zone comes up, all of them should go there, but not at once.
func (c *camera) awaitsTurn(now units.Instant) bool {
	turn := time.Duration(placement.Loop(c.name+string(c.r.config.Address), reseatTurns)) * time.Second
	return now.Sub(c.r.changedAt(now)) < turn && c.r.describe(now, c.standby).Open
}

// awaitsTurnToLeave reports whether a busy relay's standbys stay a little longer on one that is impaired. The handovers from that one go first.
func (c *camera) awaitsTurnToLeave(now units.Instant) bool {
	const turns = 10
	r := c.r
	if !r.pressure.busy.on || r.cluster.LastLoad(c.standby).Health.Impairment() == "" {
		return false
	}
	turn := hurriedAim + hurriedHandover + time.Duration(placement.Loop(c.name, turns))*time.Second
	return now.Sub(r.leftAt(now, c.standby)) < turn
}

// chooseSentinels returns the peers to listen for. With zones they are taken from each zone of the region in turn,
// or the loss of one zone would leave some relays believing that they were cut off.
func (r *Relay) chooseSentinels() []session.Address {
	order := without(r.order(string(r.config.Address)), r.config.Address)
	if r.zoned() {
		turns, taken := map[session.Address]int{}, map[placement.Zone]int{}
		for _, relay := range order {
			if zone := r.zoneOf(relay); zone.Near(r.config.Zone) && r.cluster.Usable(relay) {
				turns[relay] = taken[zone] - len(order)
				taken[zone]++
			}
		}
		slices.SortStableFunc(order, func(a, b session.Address) int { return turns[a] - turns[b] })
	}
	return firstDistinct(sentinels, r.config.Address, order)
}
