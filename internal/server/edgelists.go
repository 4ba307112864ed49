package server

import (
	"net/url"
	"slices"
	"sync"
	"time"

	"github.com/steadycast/steadycast/internal/cluster/denylist"
	"github.com/steadycast/steadycast/internal/protocol/revocation"
	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/protocol/token"
)

const (
	// An edge names what it has saved by a digest, so the last few lists that were shown are kept.
	shownLists = 16
	// An edge's relay that is silent for so long, and that none of the edge's others names, is taken to have been replaced.
	replacedAfter = 10 * time.Minute
)

// edgeLists is which revocations each relay of an edge has said that it has saved.
type edgeLists struct {
	mu     sync.Mutex
	shown  []*revocation.List
	byName map[string][]edgeList // the oldest first
}

type edgeList struct {
	pass  token.Pass
	relay session.Address
	peers []session.Address
	saved *revocation.List // nil if that is not known
	at    time.Time
}

// hear takes an edge's request, which is answered from list.
func (es *edgeLists) hear(now time.Time, pass token.Pass, said url.Values, list *revocation.List) {
	es.mu.Lock()
	defer es.mu.Unlock()
	if !slices.Contains(es.shown, list) {
		es.shown = append(es.shown[max(0, len(es.shown)-shownLists+1):], list)
	}
	e, heard := edgeList{pass: pass, relay: session.Address(said.Get("relay")), at: now}, es.byName[pass.Edge]
	for _, peer := range said["peer"] {
		e.peers = append(e.peers, session.Address(peer))
	}
	if i := slices.IndexFunc(heard, func(old edgeList) bool { return old.relay == e.relay }); i >= 0 {
		if said.Get("saved") != "" { // or it has restarted, perhaps with another disk
			e.saved = heard[i].saved
		}
		heard = slices.Delete(heard, i, i+1)
	}
	if i := slices.IndexFunc(es.shown, func(l *revocation.List) bool { return l.Digest() == said.Get("saved") }); i >= 0 {
		e.saved = es.shown[i]
	}
	if es.byName == nil {
		es.byName = map[string][]edgeList{}
	}
	if heard != nil || len(es.byName) < mostEdges {
		es.byName[pass.Edge] = append(heard[max(0, len(heard)-mostRelaysOfEdge+1):], e)
	}
}

// reports says which have saved all of wanted. known are the edges that the cluster knows of.
func (es *edgeLists) reports(now time.Time, known []token.Pass, wanted *revocation.List, lapsed func(token.Pass) bool) (all []denylist.EdgeReport) {
	es.mu.Lock()
	defer es.mu.Unlock()
	for _, pass := range known {
		if !lapsed(pass) {
			all = append(all, denylist.EdgeReport{Edge: pass.Edge})
		}
	}
	for name, heard := range es.byName {
		for _, e := range heard {
			r := denylist.EdgeReport{Edge: name, Saved: e.saved != nil && e.saved.Covers(wanted)}
			if r.Saved || now.Sub(e.at) < replacedAfter {
				r.Relay, r.Peers = e.relay, e.peers
			}
			if !lapsed(e.pass) {
				all = append(all, r)
			}
		}
	}
	return all
}
