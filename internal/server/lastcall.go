package server

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/steadycast/steadycast/internal/session"
	"github.com/steadycast/steadycast/internal/units"
)

const (
	// lastCallPatience is how long a 404 waits for a peer that is dead as a rule.
	lastCallPatience = 500 * time.Millisecond
	// lastCallEvery bounds what a flood of offers for missing cameras can cost such peers.
	lastCallEvery = 100 * time.Millisecond
)

// lastCall is what the peers that are taken for dead said of their cameras, when they were last asked.
type lastCall struct {
	mu    sync.Mutex
	began time.Time
	said  map[session.Address][]string
}

// turnsUp reports whether a camera that a loop takes for missing is on such a peer, and if so tells the loop.
func (s *Server) turnsUp(ctx context.Context, l *loop, camera string) bool {
	var peers []session.Address
	if l.endpoint.Do(ctx, func(now units.Instant) { peers = l.relay.TakenForDead(now) }) != nil || len(peers) == 0 {
		return false
	}
	for peer, names := range s.lastCalled(peers) {
		if slices.Contains(names, camera) {
			return l.endpoint.Do(ctx, func(now units.Instant) { l.relay.Sighted(now, peer) }) == nil
		}
	}
	return false
}

// lastCalled asks them, unless others have since it began to wait.
func (s *Server) lastCalled(peers []session.Address) map[session.Address][]string {
	c, came := &s.lastCall, time.Now()
	c.mu.Lock()
	defer c.mu.Unlock()
	if came.Sub(c.began) > lastCallEvery {
		ctx, cancel := context.WithTimeout(s.life, lastCallPatience)
		defer cancel()
		c.began = time.Now()
		c.said = s.askForCameras(ctx, peers)
	}
	return c.said
}
