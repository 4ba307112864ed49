package drill

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/steadycast/steadycast/lab/link"
	"github.com/steadycast/steadycast/lab/netem"
	"github.com/steadycast/steadycast/lab/scenario"
)

// checkPlaces returns an error if the places need relays that the drill starts.
func checkPlaces(s *scenario.Scenario) error {
	for _, z := range s.Zones {
		if z.From > 0 || z.Behind != nil {
			return fmt.Errorf("zone %s has from or behind, which work only with relays that the drill starts; leave out --relays", z.Name)
		}
	}
	return nil
}

// earlyLink returns a link that is perfect until time zero, while the cluster forms.
func (d *drill) earlyLink(spec netem.Spec, seed uint64) *link.Link {
	l := link.NewLink(netem.Spec{}, time.Now(), seed)
	d.atZero = append(d.atZero, func() { l.Reshape(spec) })
	return l
}

func (d *drill) layEdges() {
	d.edges = map[scenario.Place]*link.Link{}
	for _, z := range d.scenario.Zones {
		if z.Behind != nil {
			l := &d.scenario.Links[*z.Behind]
			d.edges[z.Name] = d.earlyLink(l.Spec, l.Seed)
		}
	}
}

// linksBetween returns the links from one place to another, all facing that way. A distance is made by copyOf.
func (d *drill) linksBetween(from, to scenario.Place, copyOf func(netem.Spec) *link.Link) (links []*link.Link) {
	for _, leg := range d.scenario.Legs(from, to) {
		switch {
		case leg.Edge == nil:
			links = append(links, copyOf(*leg.Spec))
		case leg.Outward:
			links = append(links, d.edges[leg.Edge.Name].Reversed())
		default:
			links = append(links, d.edges[leg.Edge.Name])
		}
	}
	return links
}

// beyond returns the Beyond of a client's gateway.
func (d *drill) beyond(c *scenario.Client) func(host string) []*link.Link {
	s, byArea := d.scenario, map[scenario.Place][]*link.Link{}
	for _, n := range d.relays {
		if area := s.Area(n.zone.Name); byArea[area] == nil {
			byArea[area] = d.linksBetween(c.In, area, func(spec netem.Spec) *link.Link { return link.NewLink(spec, d.start, c.Seed+uint64(n.index)) })
		}
	}
	return func(host string) []*link.Link { return byArea[s.Area(d.relayAt(host).zone.Name)] }
}

// natsPlace returns where NATS stands: with the first relay that is no edge's, and is there from the start.
func (d *drill) natsPlace() scenario.Place {
	return d.relays[slices.IndexFunc(d.relays, func(n *node) bool { return n.zone.Behind == nil && n.zone.From == 0 })].zone.Name
}

// barred reports whether a split or an edge's firewall loses the packets of a connection from one place to another.
func (d *drill) barred(from, to scenario.Place, cluster bool) bool {
	return !d.scenario.CanDial(from, to) || d.splits.any(func(f *scenario.Fault) bool { return f.Parts(from, to, cluster) })
}

// nearest returns the URLs that a client is given, if it starts at a time.
func (d *drill) nearest(c *scenario.Client, at time.Duration) []string {
	return d.urls(d.scenario.Nearest(c, at))
}

// arrive starts a relay that is added during the run.
func (n *node) arrive(ctx context.Context) {
	defer close(n.arrived)
	if n.zone.From > 0 && n.until(ctx, n.zone.From) {
		n.say("relay %d is added to %s", n.index, n.zone.Name)
		n.must(n.spawn())
	}
}
