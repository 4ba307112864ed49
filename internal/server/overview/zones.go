package overview

import (
	"maps"
	"slices"

	"github.com/steadycast/steadycast/internal/cluster/placement"
	"github.com/steadycast/steadycast/internal/relay"
)

// Zone is the relays that may fail together.
type Zone struct {
	Name    placement.Zone `json:"name"`
	Relays  int            `json:"relays"`
	Ready   int            `json:"ready"`
	Seats   int            `json:"seats"` // of those that are ready
	Viewers int            `json:"viewers"`
	Cameras int            `json:"cameras"`
	// FallsBackOn are the zones that would take its viewers: the others of its region that are up, or else all others that are.
	FallsBackOn []placement.Zone `json:"falls_back_on,omitempty"`
	// Unseated is how many of its viewers those have no seat for. It is zero if there are none to ask.
	Unseated int `json:"unseated"`
}

// Zones adds up relays by zone, in order of name. It leaves out those that have none.
func Zones(relays []relay.Load) (zones []Zone) {
	byName := map[placement.Zone]Zone{}
	for _, r := range relays {
		z := byName[r.Zone]
		z.Name, z.Relays, z.Viewers, z.Cameras = r.Zone, z.Relays+1, z.Viewers+r.Viewers, z.Cameras+r.Cameras
		if r.Ready {
			z.Ready, z.Seats = z.Ready+1, z.Seats+r.Weight
		}
		byName[r.Zone] = z
	}
	delete(byName, "")
	names := slices.Sorted(maps.Keys(byName))
	for _, name := range names {
		z := byName[name]
		z.FallsBackOn = slices.DeleteFunc(slices.Clone(names), func(other placement.Zone) bool { return other == name || byName[other].Ready == 0 })
		if slices.ContainsFunc(z.FallsBackOn, name.Near) {
			z.FallsBackOn = slices.DeleteFunc(z.FallsBackOn, func(other placement.Zone) bool { return !name.Near(other) })
		}
		free := 0
		for _, other := range z.FallsBackOn {
			free += byName[other].Seats - byName[other].Viewers
		}
		if len(z.FallsBackOn) > 0 {
			z.Unseated = max(0, z.Viewers-max(free, 0))
		}
		zones = append(zones, z)
	}
	return zones
}
