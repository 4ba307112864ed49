package placement

import (
	"cmp"
	"maps"
	"slices"

	"github.com/steadycast/steadycast/internal/protocol/session"
)

// Standbys returns the relays on which the clients of one should stand by: those in the other zones of its region.
// If there are none, its own zone comes before another region, or each restart would send cameras abroad.
func (f Fleet) Standbys(primary Relay) Fleet {
	others := f.Where(func(r Relay) bool { return r.Open && r.Address != primary.Address })
	near := others.Near(primary.Zone)
	if apart := near.Where(func(r Relay) bool { return !r.Zone.FailsWith(primary.Zone) }); len(apart) > 0 {
		return apart
	}
	if len(near) > 0 {
		return near
	}
	return others
}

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
func (f Fleet) Fallbacks(primary, standby Relay) []session.Address {
	spares := f.Standbys(primary).Where(func(r Relay) bool { return r.Address != standby.Address })
	third := func(r Relay) bool { return !r.Zone.FailsWith(standby.Zone) }
	second := append(spares.Where(third), spares.Where(func(r Relay) bool { return !third(r) })...).WithRoom(1)
	first := Fleet{second}
	if second.Free <= 0 { // the other zones are full, and its own may have a seat if only the primary fails
		first = append(first, f.Near(primary.Zone).First(func(r Relay) bool { return hasSeat(r) && r.Address != primary.Address && r.Address != standby.Address }))
	}
	abroad := f.Where(func(r Relay) bool { return !r.Zone.Near(primary.Zone) }).First(hasRoom, hasSeat)
	return slices.Concat(first, Fleet{abroad}, spares.Where(hasRoom), spares.Where(hasSeat), spares, f).Addresses()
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
