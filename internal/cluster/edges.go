package cluster

import (
	"cmp"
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
	// maxEdgeTokens lets each of an edge's relays have its own.
	maxEdgeTokens = 8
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
	tokens         []edgeToken // that its relays may be using, the latest issued first
	since, heardAt units.Instant
	partial        bool
}

type edgeToken struct {
	token.Pass
	heardAt units.Instant
	untold  bool
	lapsed  bool // so nothing can be forwarded with it
}

func (e *edge) word(t edgeToken, now units.Instant) EdgeWord {
	return EdgeWord{t.Pass, now.Sub(t.heardAt).Milliseconds(), max(0, t.heardAt.Sub(e.since).Milliseconds()), e.partial}
}

func (e *edge) lapsed() bool {
	return !slices.ContainsFunc(e.tokens, func(t edgeToken) bool { return !t.lapsed })
}

func (n *Node) edgeSilence() time.Duration { return EdgeEvery + n.Beat() + edgeLate }

// HeardEdge says that the edge with that token has reported to this relay. partial is as in EdgeWord.
func (n *Node) HeardEdge(now units.Instant, pass token.Pass, partial bool) {
	pass.Watch = nil
	if t := n.learnOfEdge(now, EdgeWord{Pass: pass, Partial: partial}); t != nil {
		t.untold = true
	}
}

// learnOfEdge returns nil if there is no space for it, or its token has been replaced.
func (n *Node) learnOfEdge(now units.Instant, w EdgeWord) *edgeToken {
	e, at := n.edges[w.Pass.Edge], now.Add(-time.Duration(min(w.AgoMs, oldestRecord.Milliseconds()))*time.Millisecond)
	since := at.Add(-time.Duration(w.ForMs) * time.Millisecond)
	if e == nil {
		if len(n.edges) >= maxEdges {
			if maps.DeleteFunc(n.edges, func(_ string, e *edge) bool { return e.lapsed() }); len(n.edges) >= maxEdges {
				return nil
			}
		}
		e = &edge{since: since, heardAt: at, partial: w.Partial}
		n.edges[w.Pass.Edge] = e
	}
	if at > e.heardAt {
		if at.Sub(e.heardAt) > n.edgeSilence() {
			e.since = since
		}
		e.since, e.heardAt, e.partial = min(e.since, since), at, w.Partial
	}
	if t := e.token(w.Pass); t == nil {
		e.tokens = append(e.tokens, edgeToken{Pass: w.Pass, heardAt: at})
	} else if at > t.heardAt {
		t.Pass, t.heardAt, t.lapsed = w.Pass, at, false
	}
	e.dropReplaced(now, n.edgeSilence())
	return e.token(w.Pass)
}

func (e *edge) token(pass token.Pass) *edgeToken {
	if i := slices.IndexFunc(e.tokens, func(t edgeToken) bool { return t.ID == pass.ID && t.Issued.Equal(pass.Issued) }); i >= 0 {
		return &e.tokens[i]
	}
	return nil
}

// dropReplaced forgets the tokens without which the whole edge has gone on reporting. An age from a disk is only as good as
// the clock, so one gives way to an earlier token only while the edge is heard with that.
func (e *edge) dropReplaced(now units.Instant, silence time.Duration) {
	slices.SortStableFunc(e.tokens, func(a, b edgeToken) int { return cmp.Compare(b.heardAt, a.heardAt) })
	last := e.tokens[0]
	e.tokens = slices.DeleteFunc(e.tokens[:min(len(e.tokens), maxEdgeTokens)], func(t edgeToken) bool {
		return !e.partial && last.heardAt.Sub(t.heardAt) > silence && (!last.Issued.Before(t.Issued) || now.Sub(last.heardAt) < silence)
	})
	slices.SortStableFunc(e.tokens, func(a, b edgeToken) int { return b.Issued.Compare(a.Issued) })
}

// edgeWords returns those for a beat, or with all, for a peer that may know of none.
func (n *Node) edgeWords(now units.Instant, all bool) (words []EdgeWord) {
	for _, e := range n.edges {
		for i, t := range e.tokens {
			if all && !t.lapsed || t.untold {
				words, e.tokens[i].untold = append(words, e.word(t, now)), t.untold && all
			}
		}
	}
	return words
}

func (n *Node) edgePasses(wanted func(*edge, token.Pass) bool) (passes []token.Pass) {
	for _, name := range slices.Sorted(maps.Keys(n.edges)) {
		for _, t := range n.edges[name].tokens {
			if !t.lapsed && wanted(n.edges[name], t.Pass) {
				passes = append(passes, t.Pass)
			}
		}
	}
	return passes
}

// SilentEdges returns the tokens of those that may have a camera which the cluster has not, by name:
// they are not heard, or say so, or their cameras have yet to follow them back.
func (n *Node) SilentEdges(now units.Instant) []token.Pass {
	return n.edgePasses(func(e *edge, pass token.Pass) bool {
		return len(pass.Publish) > 0 && (e.partial || now.Sub(e.heardAt) > n.edgeSilence() || now.Sub(e.since) < ExpectedFor)
	})
}

// AwaitsEdge reports whether an edge that may publish a camera has not been heard since some time, and is not yet silent.
func (n *Node) AwaitsEdge(now, since units.Instant, camera string) bool {
	return len(n.edgePasses(func(e *edge, pass token.Pass) bool {
		return e.heardAt < since && now.Sub(e.heardAt) <= n.edgeSilence() && pass.MayPublish(camera)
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
		for i, t := range e.tokens {
			e.tokens[i].lapsed = lapsed(t.Pass)
		}
	}
}

// HasEdges reports whether any is known.
func (n *Node) HasEdges() bool { return len(n.edges) > 0 }

// Edges returns the tokens of all that are known and hold, by name.
func (n *Node) Edges() []token.Pass {
	return n.edgePasses(func(*edge, token.Pass) bool { return true })
}

// KnownEdges returns the last word of the same.
func (n *Node) KnownEdges(now units.Instant) []EdgeWord { return n.edgeWords(now, true) }

// EdgeWords returns what to save of them all.
func (n *Node) EdgeWords(now units.Instant) (words []EdgeWord) {
	for _, e := range n.edges {
		for _, t := range e.tokens {
			words = append(words, e.word(t, now))
		}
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
