package sim

import (
	"slices"
	"time"

	"github.com/steadycast/steadycast/internal/protocol/session"
	relays "github.com/steadycast/steadycast/internal/relay"
	"github.com/steadycast/steadycast/lab/netem"
	"github.com/steadycast/steadycast/lab/record"
	"github.com/steadycast/steadycast/lab/scenario"
	"github.com/steadycast/steadycast/lab/vtime"
)

// edge is the link that a zone is behind. Clients, relays and the bus all
// queue in it, so it has an island of its own.
type edge struct{ in, out *pipe }

// farWay is a client's way to the relays of another area, and back.
type farWay struct{ up, down *route }

func (m *sim) layEdges() {
	m.edges = map[scenario.Place]edge{}
	for _, z := range m.scenario.Zones {
		if z.Behind != nil {
			link, island := &m.scenario.Links[*z.Behind], m.world.Island(viewerStage)
			model := netem.New(link.Spec, 0, link.Seed)
			m.edges[z.Name] = edge{newPipe(island, model.Forward, true), newPipe(island, model.Reverse, true)}
		}
	}
}

// across returns the routes over some legs, each leading to the next, and the last
// to an island, where then takes over. Distances that come first are on start.
func (m *sim) across(legs []scenario.Leg, start, to *vtime.Island, then *route, seed uint64) *route {
	if len(legs) == 0 {
		return then
	}
	var first *pipe
	switch leg := legs[0]; {
	case leg.Edge == nil:
		first = newPipe(start, netem.New(*leg.Spec, 0, m.scenario.Seed<<32^seed).Forward, false)
	case leg.Outward:
		first = m.edges[leg.Edge.Name].out
	default:
		first = m.edges[leg.Edge.Name].in
	}
	return m.lead(first.island, []*pipe{first}, to, m.across(legs[1:], first.island, to, then, seed))
}

// lead returns a route that goes on by next, or with none ends on an island.
func (m *sim) lead(on *vtime.Island, pipes []*pipe, to *vtime.Island, next *route) *route {
	if next != nil {
		to = next.island
	}
	r := m.route(on, pipes, to)
	r.next = next
	return &r
}

// layFarWays gives a client, whose own way up is these pipes, its ways to other areas.
func (m *sim) layFarWays(h *host, at *site, up []*pipe, seed uint64) {
	s, byArea := m.scenario, map[scenario.Place]*farWay{}
	if len(s.Zones) == 0 {
		return
	}
	for _, r := range m.relays {
		area := s.Area(r.place)
		if legs := s.Legs(h.place, area); legs != nil && byArea[area] == nil {
			own := seed + uint64(2*r.index)
			byArea[area] = &farWay{
				up:   m.lead(at.home, up, r.Island, m.across(legs, at.home, r.Island, nil, own)),
				down: m.across(s.Legs(area, h.place), at.back, at.back, &h.down, own+1),
			}
			at.heed(byArea[area].up)
			at.heed(byArea[area].down)
		}
		h.far = append(h.far, byArea[area])
	}
}

// heed shortens the notice that a site of viewers gives to that of each route which leaves it.
func (at *site) heed(r *route) {
	for ; r != nil && at.hasViewers; r = r.next {
		if r.island == at.home && (r.next == nil || r.next.island != at.home) {
			at.notice = min(at.notice, r.notice)
		}
	}
}

// wayTo returns a client's routes to a relay and back.
func (h *host) wayTo(relay *host) farWay {
	if relay.index < len(h.far) && h.far[relay.index] != nil {
		return *h.far[relay.index]
	}
	return farWay{&h.up, &h.down}
}

// layTrunks puts what lies between areas in place of the backbone. Each zone gets a
// server of the bus, whose messages cross the backbone and then the same legs.
func (m *sim) layTrunks(b *bus) {
	s := m.scenario
	for _, from := range m.relays {
		if from.busServer = b.host; len(s.Zones) == 0 {
			continue
		}
		for _, to := range m.relays {
			if r := m.across(s.Legs(from.place, to.place), from.Island, to.Island, nil, uint64(from.index<<16|to.index)); r != nil {
				from.backbone[to.index] = *r
			}
		}
		if from.index > 0 && m.relays[from.index-1].place == from.place {
			from.busServer = m.relays[from.index-1].busServer
		} else {
			from.busServer = b.serverIn(from.place, s.Relays+1+from.index)
		}
	}
}

func (b *bus) serverIn(zone scenario.Place, index int) *host {
	m := b.sim
	server := m.newHost(b.Island, scenario.Cluster, index, scenario.Clock{})
	server.place = zone
	for _, to := range m.relays {
		seed := uint64(index<<16 | to.index)
		r := m.backbone(server.Island, to.Island, seed)
		r.next = m.across(m.scenario.Legs(zone, to.place), server.Island, to.Island, nil, seed|1<<15)
		server.backbone = append(server.backbone, r)
	}
	return server
}

// nearest returns the relays that a client is given, if it starts at a time.
func (m *sim) nearest(c *scenario.Client, at time.Duration) []session.Address {
	if len(m.scenario.Zones) == 0 {
		return slices.Clone(m.addresses)
	}
	return m.addressesOf(m.scenario.Nearest(c, at))
}

// peers returns the relays that one is told of, if it starts now.
func (r *relay) peers() []session.Address {
	if len(r.sim.scenario.Zones) == 0 {
		return r.sim.addresses
	}
	return r.sim.membersOf(r.edgeName)
}

func (r *relay) edge() relays.Edge {
	if r.edgeName == "" {
		return relays.Edge{}
	}
	return relays.Edge{Name: r.edgeName, Upstream: r.sim.membersOf("")}
}

// membersOf returns the relays that an edge has by now, or with no name, the cluster.
func (m *sim) membersOf(edge string) []session.Address {
	return m.addressesOf(m.scenario.Members(edge, m.world.Now()))
}

func (m *sim) addressesOf(relays []int) (addresses []session.Address) {
	for _, i := range relays {
		addresses = append(addresses, m.addresses[i])
	}
	return addresses
}

func (m *sim) splitOff(f *scenario.Fault) {
	m.splits = append(m.splits, f)
	m.inflict(f, record.NoRelay, f.For, func() {
		m.splits = slices.DeleteFunc(m.splits, func(split *scenario.Fault) bool { return split == f })
	})
}

// isSplitFrom reports whether a split of places lies between two hosts.
func (h *host) isSplitFrom(other *host) bool {
	return slices.ContainsFunc(h.sim.splits, func(f *scenario.Fault) bool { return f.Parts(h.place, other.place, h.kind == other.kind) })
}
