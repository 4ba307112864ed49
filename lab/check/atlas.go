package check

import (
	"cmp"
	"slices"
	"time"

	"github.com/steadycast/steadycast/lab/netem"
	"github.com/steadycast/steadycast/lab/record"
	"github.com/steadycast/steadycast/lab/scenario"
)

// atlas knows every route that video could take between the areas of a
// scenario, which are its regions and its edges, and when each is open.
type atlas struct {
	*scenario.Scenario
	regions   []scenario.Place // of each relay
	areas     []scenario.Place // those that have relays
	edges     map[scenario.Place]*edge
	distances map[*netem.Spec]*link

	served map[scenario.Place]Times // some relay of the area is there
	splits []Fault
	routes map[[2]scenario.Place][]*route // from a camera's area to a viewer's, shortest first
}

// route is what lies between a camera's own links and a viewer's.
type route struct {
	trunk   path // edges' links, which carry one copy of the camera's layers
	onward  path // links that need carry only the viewer's layer
	open    Times
	moments []time.Duration // at which it may change
}

var always = Times{{-forever, forever}}

func newAtlas(s *scenario.Scenario) *atlas {
	a := &atlas{
		Scenario: s, edges: map[scenario.Place]*edge{}, distances: map[*netem.Spec]*link{},
		served: map[scenario.Place]Times{}, routes: map[[2]scenario.Place][]*route{},
	}
	for relay := range s.Relays {
		area := s.Area(s.ZoneOf(relay).Name)
		if a.regions = append(a.regions, area.Region()); !slices.Contains(a.areas, area) {
			a.areas = append(a.areas, area)
		}
	}
	for _, z := range s.Zones {
		if z.Behind != nil {
			a.edges[z.Name] = newEdge(s.Links[*z.Behind], z.Relays == 0, s.Duration)
		}
	}
	for i := range s.Distances {
		spec := &s.Distances[i].Spec
		a.distances[spec] = newLink(&scenario.Link{Spec: *spec}, s.Duration)
	}
	return a
}

// chart takes in the faults that took a whole area away, or split it off.
// If all relays are in one area, their own faults change nothing.
func (a *atlas) chart(faults *faults) {
	for relay := range a.Relays {
		zone := a.ZoneOf(relay)
		var gone Times
		for _, f := range faults.all {
			takes := f.Do == record.Kill || f.Do == record.Pause || f.Do == record.Drain || f.Do == record.Isolate && f.Side == record.All
			gone.addIf(f.Relay == relay && takes && len(a.areas) > 1, f.Span)
		}
		area := a.Area(zone.Name)
		a.served[area] = union(a.served[area], Times{{zone.From, forever}}.less(gone))
	}
	a.splits = slices.DeleteFunc(slices.Clone(faults.all), func(f Fault) bool { return f.Do != record.Split })
}

// routesBetween returns the routes from a camera to a viewer: by a relay in
// the area of either, or by relays in one or two other regions. The edges must have been shared.
func (a *atlas) routesBetween(camera, viewer scenario.Place) []*route {
	from, to := a.Area(camera), a.Area(viewer)
	routes, known := a.routes[[2]scenario.Place{from, to}]
	if known {
		return routes
	}
	elsewhere := func(area scenario.Place) bool { return area != from && area != to && a.edges[area] == nil }
	routes = []*route{a.route(from, to, to), a.route(from, from, to)}
	for _, first := range a.areas {
		if !elsewhere(first) {
			continue
		}
		routes = append(routes, a.route(from, first, to))
		for _, second := range a.areas {
			if elsewhere(second) && second != first {
				routes = append(routes, a.route(from, first, second, to))
			}
		}
	}
	if e := a.edges[to]; e != nil {
		routes = e.withDirect(routes, a.served[to])
	}
	routes = slices.DeleteFunc(routes, func(r *route) bool { return len(r.open) == 0 })
	for _, r := range routes {
		r.moments = slices.Concat(r.trunk, r.onward).moments()
		for _, s := range r.open {
			r.moments = append(r.moments, s.From, s.To)
		}
	}
	slices.SortStableFunc(routes, func(a, b *route) int { return cmp.Compare(a.length(), b.length()) })
	a.routes[[2]scenario.Place{from, to}] = routes
	return routes
}

// route leads from a camera's area, by relays in each of the next, to a viewer's.
func (a *atlas) route(stops ...scenario.Place) *route {
	r := &route{open: always}
	for i, to := range stops[1:] {
		from, fromCamera, toViewer := stops[i], i == 0, i == len(stops)-2
		if !toViewer {
			r.open = r.open.and(a.served[to])
		}
		if toViewer && !a.CanDial(to, from) || fromCamera && !a.CanDial(from, to) {
			r.open = nil
		}
		for _, f := range a.splits {
			if from.Within(f.Zone) != to.Within(f.Zone) && (f.Side == record.All || !fromCamera && !toViewer) {
				r.open = r.open.less(Times{f.Span})
			}
		}
		for _, leg := range a.Legs(from, to) {
			switch {
			case leg.Edge == nil:
				r.onward = append(r.onward, a.distances[leg.Spec])
			case leg.Outward:
				r.trunk = append(r.trunk, a.edges[leg.Edge.Name].out)
			default:
				r.trunk = append(r.trunk, a.edges[leg.Edge.Name].in)
			}
		}
	}
	return r
}

func (r *route) length() (d time.Duration) {
	for _, l := range slices.Concat(r.trunk, r.onward) {
		d += l.Spec.Delay
	}
	return d
}
