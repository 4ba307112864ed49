package server

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/relay"
)

const (
	// lastCallPatience is how long an offer for a missing camera waits for a peer that is silent.
	lastCallPatience = 500 * time.Millisecond
	// An answer is shared for lastCallEvery. That bounds what a flood of offers for missing cameras can cost the
	// peers. In a large cluster the calls are further apart, by lastCallEach for each peer, up to lastCallPatience.
	lastCallEvery, lastCallEach = 100 * time.Millisecond, 10 * time.Millisecond
)

// lastCall is what the peers said of their cameras, when they were last asked before a 404.
type lastCall struct {
	mu       sync.Mutex
	began    time.Time
	said     map[session.Address]relay.Testimony
	expected map[session.Address][]string
}

// confirmMissing asks every relay for a camera that a loop takes for missing, and returns the loop's last word.
// That is nil if some relay has the camera or expects it, and the offer may then be made again.
func (s *Server) confirmMissing(ctx context.Context, l *loop, camera string) *session.Refusal {
	stuck := &session.Refusal{Reason: session.Busy, Detail: "the relay is stuck, or has stopped; ask another"}
	var peers []session.Address
	if l.endpoint.Do(ctx, func(now units.Instant) { peers = l.relay.Witnesses(now) }) != nil {
		return stuck
	}
	said, expected := s.lastCalled(peers)
	verdict := func(now units.Instant) *session.Refusal {
		return l.relay.RefuseMissing(now, camera, slices.Collect(maps.Keys(said)))
	}
	for peer, t := range said { // a fleet's names are searched here, since a loop's time is for video
		if here := slices.Contains(t.Here, camera); here || slices.Contains(expected[peer], camera) {
			verdict = func(now units.Instant) *session.Refusal {
				if l.relay.Witnessed(now, camera); here {
					l.relay.Sighted(now, peer)
				}
				return nil
			}
			break
		}
	}
	var refusal *session.Refusal
	if l.endpoint.Do(ctx, func(now units.Instant) { refusal = verdict(now) }) != nil {
		return stuck
	}
	return refusal
}

// lastCalled asks them, unless others have since it began to wait.
func (s *Server) lastCalled(peers []session.Address) (map[session.Address]relay.Testimony, map[session.Address][]string) {
	c, came := &s.lastCall, time.Now()
	c.mu.Lock()
	defer c.mu.Unlock()
	if came.Sub(c.began) > lastCallEvery {
		time.Sleep(min(time.Duration(len(peers))*lastCallEach, lastCallPatience) - time.Since(c.began))
		ctx, cancel := context.WithTimeout(s.life, lastCallPatience)
		defer cancel()
		c.began = time.Now()
		down := make(chan []session.Address)
		go func() { down <- s.proveDown(ctx) }()
		c.said = s.askForCameras(ctx, peers)
		for _, peer := range <-down {
			if _, answered := c.said[peer]; !answered {
				c.said[peer] = relay.Testimony{}
			}
		}
		if own, err := s.testimony.take(s); err == nil {
			c.said[s.addrs.URL] = own
		}
		c.expected = relay.Expected(c.said)
	}
	return c.said, c.expected
}
