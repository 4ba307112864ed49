package transport

import (
	"encoding/binary"
	"net/netip"

	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/transport/link"
)

// cache is a direct-mapped cache before a map. Where the map takes several fetches from
// memory, one after another, it takes one, and what it points to can be prefetched unread.
// An entry is only a guess, so a collision costs no more than asking the map.
type cache[T any] []*T

func newCache[T any](crowded bool) cache[T] {
	if crowded {
		return make(cache[T], 1<<13)
	}
	return make(cache[T], 1<<2)
}

func (c cache[T]) slot(hash uint64) **T { return &c[hash&uint64(len(c)-1)] }

func hashOf(addr netip.AddrPort) uint64 {
	const golden = 0x9e3779b97f4a7c15 // mixes all the bits into the top ones
	ip := addr.Addr().As16()
	return (binary.BigEndian.Uint64(ip[8:])<<16 | uint64(addr.Port())) * golden >> 48
}

// peer returns a session, or nil.
func (e *engine) peer(id session.ID) *peer {
	slot := e.cachedPeers.slot(uint64(id))
	if *slot == nil || (*slot).id != id {
		*slot = e.peers[id]
	}
	return *slot
}

// route returns the path that datagrams from r are taken to be on, or nil.
func (e *engine) route(r link.Route) *path {
	slot := e.cachedRoutes.slot(hashOf(r.Addr))
	if guess := *slot; guess != nil && guess.Addr == r.Addr && guess.Link == r.Link {
		return guess
	}
	path := e.routes[r]
	if path != nil {
		*slot = path
	}
	return path
}

// setRoute changes that, and with nil leaves it none.
func (e *engine) setRoute(r link.Route, path *path) {
	if *e.cachedRoutes.slot(hashOf(r.Addr)) = nil; path == nil {
		delete(e.routes, r)
	} else {
		e.routes[r] = path
	}
}
