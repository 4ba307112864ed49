package sim

import (
	"slices"
	"time"

	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/lab/netem"
	"github.com/steadycast/steadycast/lab/scenario"
	"github.com/steadycast/steadycast/lab/vtime"
)

const (
	// shortestWindow is also the least time in which a packet gets from its
	// last queue to an island that has already run. Real hosts are no quicker.
	shortestWindow = 500 * time.Microsecond
	// longestNotice keeps all islands well within record.Skew of each other.
	longestNotice = 100 * time.Millisecond
)

// site is a set of clients whose packets meet in some queue, with their links.
// Most are one client.
type site struct {
	hasViewers bool
	// home has the clients and the pipes toward relays; back has the pipes from
	// relays. They differ for cameras, which run before the relays do.
	home, back *vtime.Island
	// notice is the least that packets give on their way to an earlier stage.
	notice time.Duration
}

// lay builds every client's host and routes: the cameras, and then the viewers.
func (m *sim) lay() []*host {
	m.hasDelayed = slices.ContainsFunc(m.scenario.Viewers, func(v scenario.Viewer) bool { return v.Deadline > 0 })
	s, clients := m.scenario, m.scenario.Clients()
	sites := m.sites(clients)
	shared := map[int][2]*pipe{}
	hosts := make([]*host, len(clients))
	for i, client := range clients {
		at := sites[i]
		h := m.newHost(at.home, scenario.Cameras, i, client.Clock)
		if i >= len(s.Cameras) {
			h.kind, h.index = scenario.Viewers, i-len(s.Cameras)
		}
		h.address, h.place, hosts[i] = client.Address, client.In, h
		m.layPath(h, at, client.Path, client.Seed, shared)
		for n, other := range client.OtherPaths {
			modem := &host{kind: h.kind, address: other.Address, place: h.place}
			m.layPath(modem, at, other.Path, client.Seed+uint64(n+1)<<32, shared)
			h.modems = append(h.modems, modem)
			if other.Metered {
				h.metered = h.metered.With(session.Path(n + 1))
			}
		}
	}
	return hosts
}

// layPath gives a client, or one of its further modems, its routes over some links.
func (m *sim) layPath(h *host, at *site, path []int, seed uint64, shared map[int][2]*pipe) {
	away, toward := at.home, at.back // the video's way, and the other
	var forward, reverse []*pipe
	for _, index := range path {
		pipes, made := shared[index]
		if !made {
			link := &m.scenario.Links[index]
			model, common := netem.New(link.Spec, 0, link.Seed), isCommon(link)
			pipes = [2]*pipe{newPipe(away, model.Forward, common), newPipe(toward, model.Reverse, common)}
			if common {
				shared[index] = pipes
			}
		}
		forward, reverse = append(forward, pipes[0]), append(reverse, pipes[1])
	}
	slices.Reverse(reverse)
	if h.kind == scenario.Viewers {
		forward, reverse = reverse, forward
	}
	h.up, h.down = m.route(at.home, forward, m.relays[0].Island), m.route(at.back, reverse, at.home)
	m.layFarWays(h, at, forward, seed)
	if at.hasViewers {
		at.notice = min(at.notice, h.up.notice)
		at.home.GivesNotice(at.notice)
	} else {
		at.notice = min(at.notice, h.down.notice)
		at.home.GetsNotice(at.notice)
	}
}

// isCommon reports whether the packets of a link's users can affect each other.
// A carrier's NAT is shared, and yet each user may as well have a copy.
func isCommon(link *scenario.Link) bool {
	if !link.Shared {
		return false
	}
	model := netem.New(link.Spec, 0, link.Seed)
	return !model.Forward.Plain() || !model.Reverse.Plain()
}

// sites returns each client's site.
func (m *sim) sites(clients []*scenario.Client) []*site {
	leader := make([]int, len(clients)) // a union-find forest
	find := func(i int) int {
		for ; leader[i] != i; i = leader[i] {
			leader[i] = leader[leader[i]]
		}
		return i
	}
	firstUser := map[int]int{}
	for i, client := range clients {
		leader[i] = i
		for _, index := range slices.Concat(client.Paths()...) {
			if other, used := firstUser[index]; used {
				leader[find(i)] = find(other)
			} else if isCommon(&m.scenario.Links[index]) {
				firstUser[index] = i
			}
		}
	}
	all, sites := make([]site, len(clients)), make([]*site, len(clients))
	for i := range clients {
		sites[i] = &all[find(i)]
		sites[i].hasViewers = i >= len(m.scenario.Cameras) // viewers come last
	}
	for _, at := range sites {
		if at.home == nil {
			at.back, at.notice = m.world.Island(viewerStage), longestNotice
			if at.home = at.back; !at.hasViewers {
				at.home = m.world.Island(cameraStage)
			}
		}
	}
	return sites
}

// route chains pipes that are on one island, and shortens the window to the
// notice that their packets give to the island where they end.
func (m *sim) route(on *vtime.Island, pipes []*pipe, to *vtime.Island) route {
	r := route{island: on}
	notice, ordered := time.Duration(0), true
	for i, p := range pipes {
		early := i > 0 && (p.model.Plain() || ordered && !p.common && p.model.InOrder())
		if !early {
			notice, ordered = 0, true
		}
		notice += p.model.LeastDelay()
		ordered = ordered && p.model.InOrder()
		r.hops = append(r.hops, hop{p, early})
	}
	if r.notice = max(notice, shortestWindow); !on.Feeds(to) {
		m.window = min(m.window, r.notice)
	}
	return r
}

// backbone returns a route of its own across the backbone.
func (m *sim) backbone(from, to *vtime.Island, seed uint64) route {
	model := netem.New(m.scenario.Backbone, 0, m.scenario.Seed<<32^seed)
	return m.route(from, []*pipe{newPipe(from, model.Forward, false)}, to)
}
