package server

import (
	"slices"
	"sync"

	"github.com/steadycast/steadycast/internal/protocol/session"
)

// mostSubstitutes is as many as a forwarded camera is offered to at once.
const mostSubstitutes = 4

// gates is which of the cluster's relays an edge begins at. Those of --upstream were chosen
// for being near, so others take their place only while all of them fail.
type gates struct {
	named []session.Address

	mu        sync.Mutex
	failing   []session.Address // of the named
	answering []session.Address // of the rest, the latest last
}

func (g *gates) answered(relay session.Address) { g.note(relay, true) }
func (g *gates) failed(relay session.Address)   { g.note(relay, false) }

func (g *gates) note(relay session.Address, answered bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	same := func(a session.Address) bool { return a == relay }
	g.failing, g.answering = slices.DeleteFunc(g.failing, same), slices.DeleteFunc(g.answering, same)
	switch named := slices.Contains(g.named, relay); {
	case named && !answered:
		g.failing = append(g.failing, relay)
	case !named && answered:
		g.answering = append(g.answering[max(len(g.answering)+1-mostSubstitutes, 0):], relay)
	}
}

// substitutes returns some relays that answer, if none of the named does.
func (g *gates) substitutes() []session.Address {
	g.mu.Lock()
	defer g.mu.Unlock()
	if slices.ContainsFunc(g.named, func(a session.Address) bool { return !slices.Contains(g.failing, a) }) {
		return nil
	}
	return slices.Sorted(slices.Values(g.answering))
}

// toAsk returns at least one.
func (g *gates) toAsk() []session.Address {
	if substitutes := g.substitutes(); len(substitutes) > 0 {
		return substitutes
	}
	return g.named
}
