package server

import (
	"context"
	"maps"
	"net/http"
	"net/http/httptrace"
	"net/url"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/relay"
)

// A stock encoder's backlog outlives its session, and NATS may not have told of it. So a relay asks its peers
// when such an encoder calls. Those that it does not hear it also asks every second, since they may be dead by then.
// So it does those that have an encoder behind, since only an answer shows how long word of that takes.
// And as it starts it asks them all, since they may be restarted next while such an encoder is away.

const (
	auditEvery = time.Second
	// For catchingUp after its start, a relay looks every catchUpEvery for peers that it has not yet asked.
	catchingUp, catchUpEvery = 5 * time.Second, 100 * time.Millisecond
	// auditAwaited is the most that an encoder's answer waits for a peer. Word that comes later still counts.
	auditAwaited = 500 * time.Millisecond
	// mostAudits is how many questions one peer may have at once.
	mostAudits = 32
	// A peer is as near as the quickest of its last tripsKept answers shows. One beyond longestWay is busy, not far.
	tripsKept, longestWay = 8, 200 * time.Millisecond
)

// audit has the turns that questions take, by peer.
type audit struct {
	mu    sync.Mutex
	turns map[session.Address]chan struct{}
	trips map[session.Address][]time.Duration
}

// wayFrom takes a question's round trip, and returns how long the answer was on its way.
// A single one may have waited for a paused peer, and would put an encoder that has caught up in debt.
func (a *audit) wayFrom(peer session.Address, trip time.Duration) time.Duration {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.trips == nil {
		a.trips = map[session.Address][]time.Duration{}
	}
	maps.DeleteFunc(a.trips, func(old session.Address, _ []time.Duration) bool { return a.turns[old] == nil && old != peer })
	trips := append(a.trips[peer], trip)
	trips = trips[max(0, len(trips)-tripsKept):]
	if a.trips[peer] = trips; len(trips) < 2 {
		return 0
	}
	return min(slices.Min(trips)/2, longestWay)
}

func (a *audit) turnsAt(peer session.Address, known []session.Address) chan struct{} {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.turns == nil {
		a.turns = map[session.Address]chan struct{}{}
	}
	if a.turns[peer] == nil {
		maps.DeleteFunc(a.turns, func(old session.Address, _ chan struct{}) bool { return !slices.Contains(known, old) })
		a.turns[peer] = make(chan struct{}, mostAudits)
	}
	return a.turns[peer]
}

// auditCamera asks every peer, since NATS may only just have failed, and waits for those that are known to be unheard.
func (s *Server) auditCamera(ctx context.Context, camera string) {
	if !s.config.clustered() {
		return
	}
	known, unheard := s.peersOf(s.ownLoop(camera))
	var awaited []<-chan struct{}
	for _, peer := range known {
		if done := s.askForArrears(peer, known, camera); slices.Contains(unheard, peer) {
			awaited = append(awaited, done)
		}
	}
	ctx, cancel := context.WithTimeout(ctx, auditAwaited)
	defer cancel()
	for _, done := range awaited {
		select {
		case <-done:
		case <-ctx.Done():
		}
	}
}

func (s *Server) keepAuditing() {
	if !s.config.clustered() {
		return
	}
	tick := time.NewTicker(auditEvery)
	defer tick.Stop()
	for {
		select {
		case <-tick.C:
			known, unheard := s.peersOf(s.loops[0]) // the loops differ only in their cameras
			creditors := s.creditors()
			for _, peer := range known {
				if slices.Contains(unheard, peer) || slices.Contains(creditors, peer) {
					s.askForArrears(peer, known, "")
				}
			}
		case <-s.life.Done():
			return
		}
	}
}

// catchUpOnArrears asks each peer once, as soon as it is known. One that is dead or cut off is asked again with the unheard.
func (s *Server) catchUpOnArrears() {
	if !s.config.clustered() {
		return
	}
	ctx, cancel := context.WithTimeout(s.life, catchingUp)
	defer cancel()
	tick := time.NewTicker(catchUpEvery)
	defer tick.Stop()
	var asked []session.Address
	for {
		select {
		case <-tick.C:
			known, _ := s.peersOf(s.loops[0])
			for _, peer := range known {
				if !slices.Contains(asked, peer) {
					asked = append(asked, peer)
					s.askForArrears(peer, known, "")
				}
			}
		case <-ctx.Done():
			return
		}
	}
}

func (s *Server) peersOf(l *loop) (known, unheard []session.Address) {
	ctx, cancel := context.WithTimeout(s.life, loopPatience)
	defer cancel()
	l.endpoint.Do(ctx, func(now units.Instant) { known, unheard = l.relay.Peers(), l.relay.Unheard(now) })
	return known, unheard
}

func (s *Server) creditors() []session.Address {
	ctx, cancel := context.WithTimeout(s.life, loopPatience)
	defer cancel()
	each, _ := ask(ctx, s, (*relay.Relay).Creditors) // if a loop is stuck, they are asked later
	return slices.Concat(each...)
}

// askForArrears asks about one camera, or all if none is named. The channel is closed once the loops have the answer, or none will come.
func (s *Server) askForArrears(peer session.Address, known []session.Address, camera string) <-chan struct{} {
	done, turns := make(chan struct{}), s.audit.turnsAt(peer, known)
	go func() {
		defer close(done)
		ctx, cancel := context.WithTimeout(s.life, loopPatience)
		defer cancel()
		select {
		case turns <- struct{}{}:
			defer func() { <-turns }()
		case <-ctx.Done():
			return
		}
		var said relay.Accounts
		began, left := time.Now(), new(atomic.Int64) // a new connection's handshake is no part of the round trip
		traced := httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(httptrace.GotConnInfo) { left.Store(int64(time.Since(began))) }})
		if s.askPeer(traced, peer, "/peer/arrears", url.Values{"camera": {camera}}, &said) != nil {
			return
		}
		said.Travelled(s.audit.wayFrom(peer, time.Since(began)-time.Duration(left.Load())))
		for _, l := range s.loops {
			own := relay.Accounts{}
			for camera, accounts := range said {
				if s.ownLoop(camera) == l {
					own[camera] = accounts
				}
			}
			if len(own) > 0 {
				l.endpoint.Do(ctx, func(now units.Instant) { l.relay.TakeAccounts(now, own) })
			}
		}
	}()
	return done
}

func (s *Server) ownArrears(ctx context.Context, parameters url.Values) (any, *problem) {
	ctx, cancel := context.WithTimeout(ctx, loopPatience)
	defer cancel()
	each, err := ask(ctx, s, func(r *relay.Relay, now units.Instant) relay.Accounts {
		return r.Accounts(now, parameters.Get("camera"))
	})
	if err != nil {
		return nil, refuse(http.StatusServiceUnavailable, "the relay is stuck, or has stopped")
	}
	said := relay.Accounts{}
	for _, accounts := range each {
		maps.Copy(said, accounts)
	}
	return said, nil
}
