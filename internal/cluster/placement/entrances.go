package placement

import (
	"slices"

	"github.com/steadycast/steadycast/internal/protocol/session"
)

// Entrances works out the relays that one of a Fleet, the lister, names for each camera of a list. What the cameras of a zone have in common is worked out once.
type Entrances struct {
	fleet  Fleet
	lister Relay
	zones  map[session.Address]Zone
	around map[Zone]around
	local  Fleet // the lister's region
	spread Fleet // the lister's own others
}

// around is the relays near a zone, and those that its clients stand by on.
type around struct{ near, standbys Fleet }

// Entrances returns those of one list.
func (f Fleet) Entrances(lister session.Address) *Entrances {
	e := &Entrances{fleet: f, lister: f[f.index(lister)], zones: make(map[session.Address]Zone, len(f)), around: map[Zone]around{}}
	for _, r := range f {
		e.zones[r.Address] = r.Zone
	}
	e.local, e.spread = f.Near(e.lister.Zone), Rank(string(lister), f.Standbys(e.lister), nil)
	return e
}

// Of returns at least n relays, if there are so many, with repeats: the camera's own, and then one that outlasts its zone.
// For a camera in another region they are all of the lister's.
// For a hot camera each lister begins with itself and some others of its own, so that first offers are spread as requests for lists are.
func (e *Entrances) Of(camera string, origin session.Address, hot bool, n int) []session.Address {
	other := func(r Relay) bool { return r.Address != origin }
	if hot {
		return append(append(Fleet{e.lister}, e.spread[:min(len(e.spread), n+1)].Where(other)...).Addresses(), origin)
	}
	zone, known := e.zones[origin]
	if !known {
		zone = e.lister.Zone
	}
	if !zone.Near(e.lister.Zone) && len(e.local) > 0 { // its viewers stay in this region
		return Best(camera, e.local, nil, n).Addresses()
	}
	a, known := e.around[zone]
	if !known {
		a = around{e.fleet.Near(zone), e.fleet.Standbys(Relay{Zone: zone})}
		e.around[zone] = a
	}
	home := Relay{Address: origin, Zone: zone}
	if len(a.standbys) == 1 { // it may be the origin, which then has its standbys further off
		a.standbys = e.fleet.Standbys(home)
	}
	standbys := Best(camera, a.standbys, []string{zone.Region(), e.lister.Zone.Region()}, 2).Where(other)
	// A client dials them in the order of the hash. One in another region would often come first, and cost a long redirect.
	return slices.Concat(Fleet{home}, standbys[:min(len(standbys), 1)], Best(camera, a.near, nil, n)).Addresses()
}
