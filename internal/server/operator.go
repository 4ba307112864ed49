package server

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"net/http"
	"net/url"
	"slices"
	"sort"
	"strconv"
	"sync"
	"time"

	"github.com/steadycast/steadycast/internal/cluster"
	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/relay"
	"github.com/steadycast/steadycast/internal/server/overview"
)

const (
	// peerPatience is how long an operator waits for a relay that may be dead.
	peerPatience           = time.Second
	usualLimit, mostListed = 20, 1000
	// Further relays are asked one by one, since hundreds of reports at once would keep the loops waiting for a core.
	askedAtOnce, askedApart = 64, 2 * time.Millisecond
)

// query answers from the parameters of a request that has been let in.
type query func(ctx context.Context, parameters url.Values) (any, *problem)

func (q query) serve(w http.ResponseWriter, r *http.Request) *problem {
	parameters := r.URL.Query()
	parameters.Del("token") // they may be passed on to a peer
	answer, no := q(r.Context(), parameters)
	if no == nil {
		reply(w, http.StatusOK, answer)
	}
	return no
}

var notOperator = refuse(http.StatusForbidden, "this token is not an operator's; ask for one made with --operate")

func (s *Server) forOperators(q query) handler {
	return func(w http.ResponseWriter, r *http.Request) *problem {
		if no := s.checkOperator(r); no != nil {
			return no
		}
		return q.serve(w, r)
	}
}

func (s *Server) checkOperator(r *http.Request) *problem {
	pass, no := s.door.check(r)
	if no == nil && !pass.Operate {
		return notOperator
	}
	return no
}

func (s *Server) forPeers(q query) handler {
	return func(w http.ResponseWriter, r *http.Request) *problem {
		if _, no := s.door.checkPeer(r, reportScope); no != nil {
			return no
		}
		return q.serve(w, r)
	}
}

func filterOf(parameters url.Values) overview.Filter {
	limit, err := strconv.Atoi(parameters.Get("limit"))
	if err != nil || limit < 0 {
		limit = usualLimit
	}
	return overview.Filter{Camera: parameters.Get("camera"), Name: parameters.Get("name"), Limit: min(limit, mostListed)}
}

func (s *Server) ownReport(_ context.Context, parameters url.Values) (any, *problem) {
	return s.reportFor(s.sample.Load(), parameters), nil
}

func (s *Server) reportFor(sm *sample, parameters url.Values) overview.Report {
	report := sm.report(filterOf(parameters))
	report.Folder = s.folderWord()
	report.Earlier = overview.EarlierIn(s.history, sm.at, filterOf(parameters))
	report.Hears = sm.hears(parameters)
	if parameters.Get("only") == "viewers" {
		report.Sources, report.Uplinks, report.Links, report.Gateways = nil, nil, nil, nil
	}
	if n, given := count(parameters, "most"); given {
		report.Trim(n)
	}
	return report
}

// hears counts this relay, the one that asks, and the others that this one hears. If the asker knows of fewer, it has been cut off or paused while one joined.
func (sm *sample) hears(parameters url.Values) int {
	relays := map[session.Address]bool{sm.snapshot.Address: true, cmp.Or(session.Address(parameters.Get("asker")), sm.snapshot.Address): true}
	for _, peer := range sm.snapshot.Peers {
		if !peer.Draining { // which the asker may know to have gone
			relays[peer.Address] = true
		}
	}
	return len(relays)
}

// mayBeRunning counts those of some relays that are not proved to be down.
func (sm *sample) mayBeRunning(relays []session.Address) int {
	return len(slices.DeleteFunc(relays, func(address session.Address) bool { return slices.Contains(sm.snapshot.Down, address) }))
}

func count(parameters url.Values, key string) (n int, given bool) {
	n, err := strconv.Atoi(parameters.Get(key))
	return min(n, math.MaxInt32/2), err == nil && n >= 0
}

func (s *Server) cluster(ctx context.Context, parameters url.Values) (any, *problem) {
	parameters.Del("only")
	return s.gather(ctx, parameters), nil
}

func (s *Server) viewers(ctx context.Context, parameters url.Values) (any, *problem) {
	parameters.Set("only", "viewers")
	all := s.gather(ctx, parameters)
	return all.ViewerList(), nil
}

// gather asks every relay, or a page of them, over HTTP and only now: what operators want costs
// nothing while none is looking, and can be had while NATS is away.
func (s *Server) gather(ctx context.Context, parameters url.Values) overview.Cluster {
	own, filter := s.sample.Load(), filterOf(parameters)
	// One that is proved to be down costs nothing, and has a row only while --peers names it.
	retired := slices.DeleteFunc(slices.Clone(own.snapshot.Down), func(peer session.Address) bool { return slices.Contains(s.namedPeers, peer) })
	fleet := slices.DeleteFunc(append(s.knownPeers(), own.snapshot.Load), func(peer relay.Load) bool { return slices.Contains(retired, peer.Address) })
	peers, next := pageOf(fleet, parameters)
	parameters.Set("asker", string(s.addrs.URL))
	cameras, limited := count(parameters, "cameras")
	if parameters.Del("most"); limited {
		parameters.Set("most", strconv.Itoa(overview.Share(cameras, len(peers))))
	}
	reports := s.askForReports(ctx, own, peers, parameters)
	if lacking := overview.Lacking(reports, cameras); len(lacking) > 0 {
		again := make([]relay.Load, len(lacking))
		for i, at := range lacking {
			again[i] = peers[at]
		}
		parameters.Set("most", strconv.Itoa(cameras))
		for i, report := range s.askForReports(ctx, own, again, parameters) {
			reports[lacking[i]] = report
		}
	}
	// One that has answered by another name has a place of its own, perhaps on another page.
	reports = slices.DeleteFunc(reports, func(r overview.Report) bool {
		return len(peers) < len(fleet) && !lists(peers, r.Relay.Address) && lists(fleet, r.Relay.Address)
	})
	all := overview.Merge(reports, filter.Limit)
	if limited {
		all.KeepCameras(cameras)
	}
	if parameters.Get("after") == "" {
		all.Retired = retired
	}
	edges := own.snapshot.Edges
	if all.Next = next; len(peers) < len(fleet) {
		all.PartOf(fleet)
		if parameters.Get("only") != "viewers" { // one that is in touch has its figures on some page
			edges = slices.DeleteFunc(slices.Clone(edges), func(w cluster.EdgeWord) bool { return w.AgoMs < upstreamSilence.Milliseconds() })
		}
	}
	all.AddEdges(edges)
	all.MarkSilentGateways(len(fleet))
	running := own.mayBeRunning(addressesOf(fleet))
	all.Cover(own.snapshot.KnowsAll && !slices.ContainsFunc(reports, func(r overview.Report) bool { return r.Hears > running }))
	return all
}

func (s *Server) askForReports(ctx context.Context, own *sample, peers []relay.Load, parameters url.Values) []overview.Report {
	reports := make([]overview.Report, len(peers))
	var asking sync.WaitGroup
	for i, peer := range peers {
		if peer.Address == s.addrs.URL {
			reports[i] = s.reportFor(own, parameters)
			continue
		}
		if i >= askedAtOnce && ctx.Err() == nil {
			time.Sleep(askedApart)
		}
		asking.Go(func() {
			if no := s.askPeer(ctx, peer.Address, "/peer/report", parameters, &reports[i]); no != nil {
				reports[i] = overview.Report{Relay: overview.Relay{Load: relay.Load{Address: peer.Address, Zone: peer.Zone}, Error: no.Detail}}
			}
		})
	}
	asking.Wait()
	for i, r := range reports {
		reports[i].Relay.Retired = r.Relay.Error != "" && slices.Contains(own.snapshot.Down, r.Relay.Address)
	}
	return reports
}

// pageOf sorts a fleet, and returns the relays that a request asks for. next is the last of them, if more follow.
func pageOf(fleet []relay.Load, parameters url.Values) (page []relay.Load, next session.Address) {
	slices.SortFunc(fleet, func(a, b relay.Load) int { return cmp.Compare(a.Address, b.Address) })
	after := session.Address(parameters.Get("after"))
	page = fleet[sort.Search(len(fleet), func(i int) bool { return fleet[i].Address > after }):]
	if n, _ := strconv.Atoi(parameters.Get("relays")); n > 0 && n < len(page) {
		return page[:n], page[n-1].Address
	}
	return page, ""
}

// knownPeers returns the relays that are heard, and those whose silence an
// operator will want to see: members, and retired ones.
func (s *Server) knownPeers() []relay.Load { return s.peersIn(&s.sample.Load().snapshot) }

func (s *Server) peersIn(snapshot *relay.Snapshot) []relay.Load {
	peers, standings := slices.Clone(snapshot.Peers), snapshot.Standings
	silent := slices.Clone(s.namedPeers)
	for address, standing := range standings {
		if standing != cluster.Removed {
			silent = append(silent, address)
		}
	}
	listed := map[session.Address]bool{s.addrs.URL: true}
	for _, address := range append(addressesOf(peers), snapshot.Aliases...) {
		listed[address] = true
	}
	for _, address := range silent {
		if !listed[address] && standings[address] != cluster.Removed {
			listed[address] = true
			peer := relay.Load{Address: address}
			if i := slices.IndexFunc(snapshot.Unheard, func(l relay.Load) bool { return l.Address == address }); i >= 0 {
				peer.Zone = snapshot.Unheard[i].Zone
			}
			peers = append(peers, peer)
		}
	}
	return peers
}

func lists(peers []relay.Load, address session.Address) bool {
	return slices.ContainsFunc(peers, func(l relay.Load) bool { return l.Address == address })
}

func (s *Server) askPeer(ctx context.Context, peer session.Address, path string, parameters url.Values, into any) *session.Refusal {
	return s.askPeerWithin(ctx, peerPatience, peer, path, parameters, into)
}

func (s *Server) askPeerWithin(ctx context.Context, patience time.Duration, peer session.Address, path string, parameters url.Values, into any) *session.Refusal {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	return s.peers.Get(ctx, peer, fmt.Sprintf("%s?%s", path, parameters.Encode()), s.config.Secret.Credential(reportScope, time.Now()), into)
}

func (s *Server) ownViewer(_ context.Context, parameters url.Values) (any, *problem) {
	id, _ := strconv.ParseUint(parameters.Get("session"), 10, 64)
	viewer, ok := s.sample.Load().viewers.One(session.ID(id))
	if !ok {
		return nil, refuse(http.StatusNotFound, "that relay has no such viewer; they may have left, or moved to another")
	}
	return viewer, nil
}

func (s *Server) viewer(ctx context.Context, parameters url.Values) (any, *problem) {
	on := session.Address(parameters.Get("relay"))
	if on == s.addrs.URL {
		return s.ownViewer(ctx, parameters)
	}
	if !s.isPeer(on) { // or the cluster's credential would go wherever an operator said
		if !s.sample.Load().snapshot.KnowsAll {
			return nil, refuse(http.StatusServiceUnavailable, "this relay does not know that one, and may not know all the others; try again")
		}
		return nil, refuse(http.StatusNotFound, "no such relay is known; give relay= an address from /api/cluster")
	}
	var viewer overview.Viewer
	if no := s.askPeer(ctx, on, "/peer/viewer", parameters, &viewer); no != nil {
		if no.Reason == session.ReasonOf(http.StatusNotFound) {
			return nil, refuse(http.StatusNotFound, "%s", no.Detail)
		}
		return nil, refuse(http.StatusServiceUnavailable, "%s", no.Detail)
	}
	return viewer, nil
}
