package cluster

import (
	"maps"
	"slices"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/token"
)

// An edge's cameras go on while its link is down. So none that it may forward is denied, unless it is being heard.
// It reports to one relay, whose next beat tells the others.

const (
	// EdgeEvery is how often each of an edge's relays reports.
	EdgeEvery = 2 * time.Second
	// edgeLate is how much later than that and a beat its word may come.
	edgeLate = time.Second
	maxEdges = 1024
)

// edgeWord is an edge in an announcement.
type edgeWord struct {
	Pass token.Pass `json:"pass"`
	// It was last heard AgoMs ago, and by then had been for ForMs without a break.
	AgoMs int64 `json:"ago_ms,omitempty"`
	ForMs int64 `json:"for_ms,omitempty"`
}

type edge struct {
	pass           token.Pass
	since, heardAt units.Instant
	untold         bool
}

func (e *edge) word(now units.Instant) edgeWord {
	return edgeWord{e.pass, now.Sub(e.heardAt).Milliseconds(), e.heardAt.Sub(e.since).Milliseconds()}
}

func (n *Node) edgeSilence() time.Duration { return EdgeEvery + n.Beat() + edgeLate }

// HeardEdge says that the edge with that token has reported to this relay.
func (n *Node) HeardEdge(now units.Instant, pass token.Pass) {
	pass.Watch = nil
	if e := n.learnOfEdge(now, edgeWord{Pass: pass}); e != nil {
		e.untold = true
	}
}

// learnOfEdge returns nil if the word is no news.
func (n *Node) learnOfEdge(now units.Instant, w edgeWord) *edge {
	e, at := n.edges[w.Pass.Edge], now.Add(-time.Duration(w.AgoMs)*time.Millisecond)
	switch since := at.Add(-time.Duration(w.ForMs) * time.Millisecond); {
	case e == nil && (len(w.Pass.Publish) == 0 || len(n.edges) >= maxEdges), e != nil && at <= e.heardAt:
		return nil
	case e == nil || at.Sub(e.heardAt) > n.edgeSilence():
		e = &edge{since: since}
		n.edges[w.Pass.Edge] = e
	default:
		e.since = min(e.since, since)
	}
	e.pass, e.heardAt = w.Pass, at
	return e
}

// edgeWords returns those for a beat, or with all, for a peer that may know of none.
func (n *Node) edgeWords(now units.Instant, all bool) (words []edgeWord) {
	for _, e := range n.edges {
		if all || e.untold {
			words, e.untold = append(words, e.word(now)), e.untold && all
		}
	}
	return words
}

// SilentEdges returns the tokens of those that are not heard, or whose cameras have yet to follow them back, by name.
func (n *Node) SilentEdges(now units.Instant) (silent []token.Pass) {
	for _, name := range slices.Sorted(maps.Keys(n.edges)) {
		if e := n.edges[name]; now.Sub(e.heardAt) > n.edgeSilence() || now.Sub(e.since) < ExpectedFor {
			silent = append(silent, e.pass)
		}
	}
	return silent
}

// ForgetEdges forgets those whose tokens have expired or been revoked. They can forward nothing.
func (n *Node) ForgetEdges(lapsed func(token.Pass) bool) {
	maps.DeleteFunc(n.edges, func(_ string, e *edge) bool { return lapsed(e.pass) })
}

// Edges returns the tokens of all that are known, by name.
func (n *Node) Edges() (all []token.Pass) {
	for _, name := range slices.Sorted(maps.Keys(n.edges)) {
		all = append(all, n.edges[name].pass)
	}
	return all
}

// RecallEdges takes those that the last process knew. They are silent until they are heard.
func (n *Node) RecallEdges(now units.Instant, all []token.Pass) {
	for _, pass := range all {
		n.learnOfEdge(now, edgeWord{Pass: pass, AgoMs: time.Hour.Milliseconds()})
	}
}
