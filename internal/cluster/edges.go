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
	// edgeSample is how old what it reports may be.
	edgeSample = time.Second
	maxEdges   = 1024
)

// EdgeWord is what is known of an edge, in an announcement or on a disk.
type EdgeWord struct {
	Pass token.Pass `json:"pass"`
	// It was last heard AgoMs ago, and by then had been for ForMs without a break.
	AgoMs int64 `json:"ago_ms,omitempty"`
	ForMs int64 `json:"for_ms,omitempty"`
	// Partial says that it might then have had a camera which it was not forwarding.
	Partial bool `json:"partial,omitempty"`
}

type edge struct {
	pass                   token.Pass
	since, heardAt, passAt units.Instant
	partial, untold        bool
	lapsed                 bool // its token, so it can forward nothing
}

func (e *edge) word(now units.Instant) EdgeWord {
	return EdgeWord{e.pass, now.Sub(e.heardAt).Milliseconds(), e.heardAt.Sub(e.since).Milliseconds(), e.partial}
}

func (n *Node) edgeSilence() time.Duration { return EdgeEvery + n.Beat() + edgeLate }

// HeardEdge says that the edge with that token has reported to this relay. partial is as in EdgeWord.
func (n *Node) HeardEdge(now units.Instant, pass token.Pass, partial bool) {
	pass.Watch = nil
	if e := n.learnOfEdge(now, EdgeWord{Pass: pass, Partial: partial}); e != nil {
		e.untold = true
	}
}

// learnOfEdge returns nil if there is no space for it.
func (n *Node) learnOfEdge(now units.Instant, w EdgeWord) *edge {
	e, at := n.edges[w.Pass.Edge], now.Add(-time.Duration(min(w.AgoMs, oldestRecord.Milliseconds()))*time.Millisecond)
	since := at.Add(-time.Duration(w.ForMs) * time.Millisecond)
	if e == nil {
		if len(n.edges) >= maxEdges {
			if maps.DeleteFunc(n.edges, func(_ string, e *edge) bool { return e.lapsed }); len(n.edges) >= maxEdges {
				return nil
			}
		}
		e = &edge{pass: w.Pass, since: since, heardAt: at, passAt: at, partial: w.Partial}
		n.edges[w.Pass.Edge] = e
	}
	// An age from a disk is only as good as the clock. So the token that was issued later holds, unless the edge is heard to have gone back to another.
	wentBack := now.Sub(at) < n.edgeSilence() && at.Sub(e.passAt) > n.edgeSilence()
	if issued := w.Pass.Issued.Compare(e.pass.Issued); issued > 0 || wentBack || (issued == 0 || e.lapsed) && at > e.passAt {
		e.pass, e.passAt, e.lapsed = w.Pass, at, false
	}
	if at > e.heardAt {
		if at.Sub(e.heardAt) > n.edgeSilence() {
			e.since = since
		}
		e.since, e.heardAt, e.partial = min(e.since, since), at, w.Partial
	}
	return e
}

// edgeWords returns those for a beat, or with all, for a peer that may know of none.
func (n *Node) edgeWords(now units.Instant, all bool) (words []EdgeWord) {
	for _, e := range n.edges {
		if all && !e.lapsed || e.untold {
			words, e.untold = append(words, e.word(now)), e.untold && all
		}
	}
	return words
}

func (n *Node) edgePasses(wanted func(*edge) bool) (passes []token.Pass) {
	for _, name := range slices.Sorted(maps.Keys(n.edges)) {
		if e := n.edges[name]; !e.lapsed && wanted(e) {
			passes = append(passes, e.pass)
		}
	}
	return passes
}

// SilentEdges returns the tokens of those that may have a camera which the cluster has not, by name:
// they are not heard, or say so, or their cameras have yet to follow them back.
func (n *Node) SilentEdges(now units.Instant) []token.Pass {
	return n.edgePasses(func(e *edge) bool {
		return len(e.pass.Publish) > 0 && (e.partial || now.Sub(e.heardAt) > n.edgeSilence() || now.Sub(e.since) < ExpectedFor)
	})
}

// AwaitsEdge reports whether an edge that may publish a camera has not been heard since some time, and is not yet silent.
func (n *Node) AwaitsEdge(now, since units.Instant, camera string) bool {
	return len(n.edgePasses(func(e *edge) bool {
		return e.heardAt < since && now.Sub(e.heardAt) <= n.edgeSilence() && e.pass.MayPublish(camera)
	})) > 0
}

// EdgeAge returns how long ago the edges that match had last told of all their cameras. One that has begun since may be beyond a lost link.
func EdgeAge(edges []EdgeWord, match func(token.Pass) bool) (age time.Duration) {
	for _, e := range edges {
		if match(e.Pass) {
			age = max(age, time.Duration(e.AgoMs)*time.Millisecond+edgeSample)
		}
	}
	return age
}

// ReviewEdges sets aside those whose tokens do not hold. They are kept, since a key may come back, or a clock be put right.
func (n *Node) ReviewEdges(lapsed func(token.Pass) bool) {
	for _, e := range n.edges {
		e.lapsed = lapsed(e.pass)
	}
}

// HasEdges reports whether any is known.
func (n *Node) HasEdges() bool { return len(n.edges) > 0 }

// Edges returns the tokens of all that are known and hold, by name.
func (n *Node) Edges() []token.Pass { return n.edgePasses(func(*edge) bool { return true }) }

// KnownEdges returns the last word of the same.
func (n *Node) KnownEdges(now units.Instant) []EdgeWord { return n.edgeWords(now, true) }

// EdgeWords returns what to save of them all.
func (n *Node) EdgeWords(now units.Instant) (words []EdgeWord) {
	for _, e := range n.edges {
		words = append(words, e.word(now))
	}
	return words
}

// RecallEdgeWords takes what the last process saved. They are silent until they are heard.
func (n *Node) RecallEdgeWords(now units.Instant, words []EdgeWord) {
	for _, w := range words {
		w.AgoMs = max(w.AgoMs, 2*n.edgeSilence().Milliseconds())
		n.learnOfEdge(now, w)
	}
}

// RecallEdges takes tokens that were saved with no date. Any other word of them is later.
func (n *Node) RecallEdges(now units.Instant, all []token.Pass) {
	for _, pass := range all {
		n.learnOfEdge(now, EdgeWord{Pass: pass, AgoMs: oldestRecord.Milliseconds()})
	}
}
