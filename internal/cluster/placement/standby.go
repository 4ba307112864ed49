package placement

import (
	"cmp"
	"maps"
	"slices"

	"github.com/steadycast/steadycast/internal/protocol/control"
	"github.com/steadycast/steadycast/internal/protocol/session"
)

// Standbys returns the relays on which the clients of one should stand by: those in the other zones of its region.
// If there are none, its own zone comes before another region, or each restart would send cameras abroad.
func (f Fleet) Standbys(primary Relay) Fleet { return f.Where(f.tierFor(primary).has) }

// tier is a test for the Standbys of a relay.
type tier struct {
	primary     Relay
	near, apart bool // they are in its region, and in another zone
}

func (t tier) has(r Relay) bool {
	return r.Open && !(t.near && !r.Zone.Near(t.primary.Zone)) && !(t.apart && r.Zone.FailsWith(t.primary.Zone)) && r.Address != t.primary.Address
}

// tierFor returns the best that has any relay.
func (f Fleet) tierFor(primary Relay) tier {
	for _, t := range [...]tier{{primary, true, true}, {primary, true, false}} {
		if slices.ContainsFunc(f, t.has) {
			return t
		}
	}
	return tier{primary: primary}
}

// StandsByNear reports whether the clients of a relay can stand by in its region.
func (f Fleet) StandsByNear(primary Relay) bool { return f.tierFor(primary).near }

// Overbooked reports whether the relays, together, have promised all their free seats. Some may still have room,
// but if every client looked for those, each would get a thousand handshakes in a second.
func (f Fleet) Overbooked() bool {
	room := 0
	for _, r := range f {
		room += r.Room
	}
	return room <= 0
}

// Absorbs reports whether the relays could seat all viewers of some that are lost, with a fifth of their free seats to spare.
// With less, clients would have to try many relays to find the last seats.
func (f Fleet) Absorbs(lost Fleet) bool {
	free, viewers := 0, 0
	for _, r := range f {
		free += max(r.Free, 0)
	}
	for _, r := range lost {
		viewers += r.Weight - r.Free
	}
	return free > 0 && viewers*5 <= free*4
}

// WithRoom returns the first relay that has room for so many standbys, or else the first that could seat them if one relay alone failed.
func (f Fleet) WithRoom(viewers int) Relay {
	viewers, overbooked := max(viewers, 1), f.Overbooked()
	return f.First(func(r Relay) bool { return r.Room >= viewers && !overbooked }, func(r Relay) bool { return r.Free >= viewers && !r.Short }, hasSeat, isOpen)
}

// Twins reorders the Standbys of a relay that carries a copy of a hot camera, given the camera's order. The first has the same
// rank in another zone, counted from the end, where the camera has fewest viewers. No other copy begins with it, and the rest
// are in an order of this copy's own, so copies that choose at the same moment do not pile on to one relay.
func (f Fleet) Twins(primary Relay) Fleet {
	byZone := map[Zone]Fleet{}
	for _, r := range f.Near(primary.Zone) {
		byZone[r.Zone] = append(byZone[r.Zone], r)
	}
	zones, twins := slices.Sorted(maps.Keys(byZone)), Rank(string(primary.Address), f.Standbys(primary), nil)
	zone, rank := primary.Zone, byZone[primary.Zone].index(primary.Address)
	if rank < 0 {
		return twins
	}
	if len(zones) > 1 { // ranks take turns at the other zones, which then share this one's loss
		zone = zones[(slices.Index(zones, zone)+1+rank%(len(zones)-1))%len(zones)]
	}
	there := byZone[zone]
	if i := twins.index(there[len(there)-1-rank%len(there)].Address); i > 0 {
		twins[0], twins[i] = twins[i], twins[0]
	}
	return twins
}

// Refuge returns where the viewers of a copy of a hot camera go if their region fails, given the camera's order: the relay
// of the same rank in the nearest other region. All copies would not fit on the first.
func (f Fleet) Refuge(primary Relay) Fleet {
	abroad := f.Where(func(r Relay) bool { return hasSeat(r) && !r.Zone.Near(primary.Zone) })
	if len(abroad) == 0 {
		return nil
	}
	abroad = abroad.Near(abroad[0].Zone)
	return Fleet{abroad[max(f.Near(primary.Zone).index(primary.Address), 0)%len(abroad)]}
}

// Fallbacks returns what follows the standby in a client's route. First comes a second standby, for a client that the first has
// no seat for, in a third zone if there is one. Next is the nearest other region, for the day when the whole region fails.
// It ends once there are enough for a route. Each camera asks ten times a second, so it copies nothing: see journal/decisions/speed/where-the-time-goes.md.
func (f Fleet) Fallbacks(primary, standby Relay) []session.Address {
	standbys, room := f.tierFor(primary), 0
	spare := func(r Relay) bool { return standbys.has(r) && r.Address != standby.Address }
	for _, r := range f {
		if spare(r) {
			room += r.Room
		}
	}
	var second Relay
	for _, fits := range [...]func(Relay) bool{func(r Relay) bool { return r.Room > 0 && room > 0 }, hasSeat, isOpen} { // as in WithRoom
		inThird := func(r Relay) bool { return fits(r) && !r.Zone.FailsWith(standby.Zone) && spare(r) }
		if second = f.First(inThird, func(r Relay) bool { return fits(r) && spare(r) }); second.Address != "" {
			break
		}
	}
	route := append(make([]session.Address, 0, 3+control.RouteLength), second.Address)
	near := func(r Relay) bool { return r.Zone.Near(primary.Zone) }
	if second.Free <= 0 { // the other zones are full, and its own may have a seat if only the primary fails
		route = append(route, f.First(func(r Relay) bool {
			return hasSeat(r) && near(r) && r.Address != primary.Address && r.Address != standby.Address
		}).Address)
	}
	route = append(route, f.First(func(r Relay) bool { return hasRoom(r) && !near(r) }, func(r Relay) bool { return hasSeat(r) && !near(r) }).Address)
	for _, next := range [...]func(Relay) bool{
		func(r Relay) bool { return hasRoom(r) && spare(r) }, func(r Relay) bool { return hasSeat(r) && spare(r) }, spare,
		func(r Relay) bool { return r.Address != primary.Address },
	} {
		for i := 0; i < len(f) && len(route) < cap(route); i++ {
			if next(f[i]) && !slices.Contains(route, f[i].Address) {
				route = append(route, f[i].Address)
			}
		}
	}
	return route
}

// Imbalance takes what each relay would get of one that is lost. If one would get over tolerance times its fair part, by Weight,
// it returns that one, the one with room that would get least, and the most that can move between them before they are level.
func (f Fleet) Imbalance(shares map[session.Address]float64, tolerance float64) (from, to Relay, most float64) {
	total, weights := 0.0, 0.0
	for _, r := range f {
		total, weights = total+shares[r.Address], weights+float64(r.Weight)
	}
	perSeat := func(r Relay) float64 { return shares[r.Address] / float64(max(r.Weight, 1)) }
	byShare := func(a, b Relay) int { return cmp.Compare(perSeat(a), perSeat(b)) }
	roomy := f.Where(hasRoom)
	if len(roomy) == 0 {
		return Relay{}, Relay{}, 0
	}
	from, to = slices.MaxFunc(f, byShare), slices.MinFunc(roomy, byShare)
	if perSeat(from)*weights <= tolerance*total {
		return Relay{}, Relay{}, 0
	}
	return from, to, (perSeat(from) - perSeat(to)) * float64(from.Weight*to.Weight) / float64(max(from.Weight+to.Weight, 1))
}
