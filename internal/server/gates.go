package server

import (
	"slices"
	"sync"
	"time"

	"github.com/steadycast/steadycast/internal/protocol/session"
)

// mostSubstitutes is as many as a forwarded camera is offered to at once.
const mostSubstitutes = 4

// gates is which of the cluster's relays an edge begins at. Those of --upstream were chosen
// for being near, so others take their place only while all of them fail, or are cut off.
type gates struct {
	named []session.Address

	mu          sync.Mutex
	failing     []session.Address // of the named
	answering   []session.Address // of the rest, the latest last
	allFailedAt time.Time         // the named, at the last
	beyondCut   session.Address   // one of the rest, while it hears more of the cluster than the named do
}

func (g *gates) answered(relay session.Address) { g.note(relay, true) }
func (g *gates) failed(relay session.Address)   { g.note(relay, false) }

func (g *gates) note(relay session.Address, answered bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.allFail() {
		g.allFailedAt = time.Now()
	}
	same := func(a session.Address) bool { return a == relay }
	g.failing, g.answering = slices.DeleteFunc(g.failing, same), slices.DeleteFunc(g.answering, same)
	switch named := g.names(relay); {
	case named && !answered:
		g.failing = append(g.failing, relay)
	case !named && answered:
		g.answering = append(g.answering[max(len(g.answering)+1-mostSubstitutes, 0):], relay)
	case relay == g.beyondCut:
		g.beyondCut = ""
	}
}

func (g *gates) names(relay session.Address) bool { return slices.Contains(g.named, relay) }

// prefer makes a relay that has just answered one of those to ask.
func (g *gates) prefer(relay session.Address) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.beyondCut = ""; !g.names(relay) {
		g.beyondCut = relay
	}
}

func (g *gates) namedAllFail() bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.allFail()
}

func (g *gates) allFail() bool {
	return !slices.ContainsFunc(g.named, func(a session.Address) bool { return !slices.Contains(g.failing, a) })
}

// steady reports whether some of the named answer, and have done so for long enough that video should have come back too.
func (g *gates) steady() bool {
	const recovery = 5 * time.Second
	g.mu.Lock()
	defer g.mu.Unlock()
	return !g.allFail() && time.Since(g.allFailedAt) > recovery
}

// substitutes returns some relays that answer, if none of the named will do.
func (g *gates) substitutes() []session.Address {
	needed := g.namedAllFail()
	g.mu.Lock()
	defer g.mu.Unlock()
	switch {
	case g.beyondCut != "":
		return []session.Address{g.beyondCut}
	case needed:
		return slices.Sorted(slices.Values(g.answering))
	}
	return nil
}

// toAsk returns at least one.
func (g *gates) toAsk() []session.Address {
	if substitutes := g.substitutes(); len(substitutes) > 0 {
		return substitutes
	}
	return g.named
}
