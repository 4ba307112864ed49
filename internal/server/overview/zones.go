package overview

import (
	"maps"
	"slices"

	"github.com/steadycast/steadycast/internal/cluster"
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
	// CPUUsed is how many cores its video takes, and CPULimit how many it may take on the relays that are ready.
	CPUUsed  float64 `json:"cpu_used"`
	CPULimit float64 `json:"cpu_limit"`
	// CoresShort is how many more cores those zones would need for its video. It is zero unless all their relays report their CPU.
	CoresShort float64 `json:"cores_short"`

	unmeasured bool // some ready relay does not report its CPU
}

// Zones adds up relays by zone, in order of name. It leaves out those that have none.
func Zones(relays []relay.Load) (zones []Zone) {
	byName := map[placement.Zone]Zone{}
	for _, r := range relays {
		z := byName[r.Zone]
		z.Name, z.Relays, z.Viewers, z.Cameras = r.Zone, z.Relays+1, z.Viewers+r.Viewers, z.Cameras+r.Cameras
		z.CPUUsed = cluster.RoundCores(z.CPUUsed + r.CPUUsed)
		if r.Ready {
			z.Ready, z.Seats = z.Ready+1, z.Seats+r.Weight
			z.CPULimit, z.unmeasured = cluster.RoundCores(z.CPULimit+r.CPULimit), z.unmeasured || r.CPULimit == 0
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
		free, freeCores, measured := 0, 0.0, len(z.FallsBackOn) > 0
		for _, other := range z.FallsBackOn {
			free += byName[other].Seats - byName[other].Viewers
			freeCores += byName[other].CPULimit - byName[other].CPUUsed
			measured = measured && !byName[other].unmeasured
		}
		if measured {
			z.CoresShort = cluster.RoundCores(max(0, z.CPUUsed-max(freeCores, 0)))
		}
		if len(z.FallsBackOn) > 0 {
			z.Unseated = max(0, z.Viewers-max(free, 0))
		}
		zones = append(zones, z)
	}
	return zones
}
