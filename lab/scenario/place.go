package scenario

import (
	"slices"
	"strings"
	"time"

	"github.com/steadycast/steadycast/lab/netem"
)

// Place is a region, as in eu, or one of its zones, as in eu/a. In a scenario
// without zones, everything is in the empty Place.
type Place string

// Region returns the region that p is, or lies in.
func (p Place) Region() Place {
	region, _, _ := strings.Cut(string(p), "/")
	return Place(region)
}

// Within reports whether p is a place, or lies in it.
func (p Place) Within(outer Place) bool { return p == outer || p.Region() == outer }

// Zone is relays that stand together. Relays are numbered through the zones in order.
type Zone struct {
	Name          Place         `json:"name"`
	Relays        int           `json:"relays"`
	RelayCapacity int           `json:"relay_capacity"`
	From          time.Duration `json:"from,omitempty"` // when its relays are added
	// Behind makes the zone an edge. All that enters or leaves it crosses this
	// one of Scenario.Links, whose forward direction is inward.
	Behind  *int `json:"behind,omitempty"`
	Inbound bool `json:"inbound"` // its relays can be dialled from outside
}

// Distance is what lies between two regions. Each pair of hosts has a copy.
type Distance struct {
	Between [2]Place   `json:"between"`
	Spec    netem.Spec `json:"spec"`
}

// Places returns every region and zone.
func (s *Scenario) Places() (places []Place) {
	for _, z := range s.Zones {
		places = append(places, z.Name.Region(), z.Name)
	}
	slices.Sort(places)
	return slices.Compact(places)
}

// ZoneOf returns a relay's zone.
func (s *Scenario) ZoneOf(relay int) Zone {
	for _, z := range s.Zones {
		if relay -= z.Relays; relay < 0 {
			return z
		}
	}
	return Zone{Relays: s.Relays, RelayCapacity: s.RelayCapacity, Inbound: true}
}

// Edge returns the edge that a place is, or nil.
func (s *Scenario) Edge(p Place) *Zone {
	for i := range s.Zones {
		if z := &s.Zones[i]; z.Behind != nil && z.Name == p {
			return z
		}
	}
	return nil
}

// Area returns the edge that a place is, or else its region. Nothing lies between the places of one area.
func (s *Scenario) Area(p Place) Place {
	if s.Edge(p) != nil {
		return p
	}
	return p.Region()
}

// CanDial reports whether a connection can be opened from one place to a relay in another.
func (s *Scenario) CanDial(from, to Place) bool {
	edge := s.Edge(to)
	return edge == nil || edge.Inbound || from == to
}

// Leg is a part of the way between two areas: an edge's link, or else a distance.
type Leg struct {
	Spec    *netem.Spec
	Edge    *Zone
	Outward bool // it leaves the edge, by the link's reverse direction
}

// Legs returns what a packet crosses from one place to another, in order.
func (s *Scenario) Legs(from, to Place) (legs []Leg) {
	if s.Area(from) == s.Area(to) {
		return nil
	}
	if edge := s.Edge(from); edge != nil {
		legs = append(legs, Leg{&s.Links[*edge.Behind].Spec, edge, true})
	}
	if d := s.distance(from.Region(), to.Region()); d != nil {
		legs = append(legs, Leg{Spec: &d.Spec})
	}
	if edge := s.Edge(to); edge != nil {
		legs = append(legs, Leg{&s.Links[*edge.Behind].Spec, edge, false})
	}
	return legs
}

func (s *Scenario) distance(a, b Place) *Distance {
	for i := range s.Distances {
		if d := &s.Distances[i]; d.Between == [2]Place{a, b} || d.Between == [2]Place{b, a} {
			return d
		}
	}
	return nil
}

// Fleet returns the relays that have been added by a time.
func (s *Scenario) Fleet(at time.Duration) (relays []int) {
	for i := range s.Relays {
		if s.ZoneOf(i).From <= max(at, 0) {
			relays = append(relays, i)
		}
	}
	return relays
}

// Nearest returns the relays that a client is given if it starts at a time, as
// by a regional name with health checks: those of the nearest area that no fault
// of the whole area has put out of its reach. It is given no edge but its own.
func (s *Scenario) Nearest(c *Client, at time.Duration) []int {
	const away, foreign = time.Duration(4 * month), time.Duration(16 * month)
	remoteness := func(relay int) (d time.Duration) {
		area := s.Area(s.ZoneOf(relay).Name)
		for _, leg := range s.Legs(c.In, area) {
			d += leg.Spec.Delay
		}
		if area != s.Area(c.In) {
			if d++; s.Edge(area) != nil {
				d += foreign
			}
		}
		if slices.ContainsFunc(s.Faults, func(f Fault) bool { return f.hides(area, c.In, at) }) {
			d += away
		}
		return d
	}
	fleet := s.Fleet(at)
	least := remoteness(fleet[0])
	for _, relay := range fleet {
		least = min(least, remoteness(relay))
	}
	return slices.DeleteFunc(fleet, func(relay int) bool { return remoteness(relay) > least })
}

// ByName reports whether a viewer's first offer reaches any of its Nearest relays, as by a regional name.
func (s *Scenario) ByName() bool { return len(s.Zones) > 0 || s.OneName }

// hides reports whether at a time the fault keeps all of an area's relays from a client.
func (f *Fault) hides(area, client Place, at time.Duration) bool {
	if f.Zone == "" || at < f.At || f.For > 0 && at >= f.At+f.For {
		return false
	}
	gone := f.Do == Kill || f.Do == Pause || f.Do == Drain || f.Do == Isolate && f.From == All
	return gone && area.Within(f.Zone) || f.Parts(area, client, false)
}

// Parts reports whether a Split loses the packets between two places: those of
// the cluster, or else those between a client and a relay.
func (f *Fault) Parts(a, b Place, cluster bool) bool {
	return f.Do == Split && (cluster || f.From == All) && a.Within(f.Zone) != b.Within(f.Zone)
}
