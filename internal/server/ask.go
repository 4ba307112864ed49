package server

import (
	"context"
	"net/http"
	"net/http/httptrace"
	"net/url"
	"sync/atomic"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/cluster"
	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/relay"
	"github.com/steadycast/steadycast/internal/transport"
	"github.com/steadycast/steadycast/internal/transport/whip"
)

// The relay's questions to other relays travel by HTTP. Package cluster decides whom to ask and when, and what an answer means.

var stuck = refuse(http.StatusServiceUnavailable, "the relay is stuck, or has stopped; ask another")

var listeners = map[whip.Identity]cluster.Listener{whip.Relay: cluster.SomeRelay, whip.Stranger: cluster.OtherServer, whip.Nobody: cluster.Nobody}

// carry is relay.Config.Ask.
func (s *Server) carry(q cluster.Question) {
	ready := s.relay.Ready()
	s.goroutines.Go(func() {
		a := s.put(q, ready)
		s.endpoint.DoBeside(s.life, func(now units.Instant) { s.relay.Answered(now, a) })
	})
}

// put puts a question to a peer. ready is whether this relay is.
func (s *Server) put(q cluster.Question, ready bool) (a relay.Answer) {
	ctx, cancel := context.WithTimeout(s.life, cluster.Patience)
	defer cancel()
	switch a.Question = q; q.Topic {
	case cluster.AboutAddress:
		a.Listener = listeners[s.peers.Identify(ctx, q.Peer)]
	case cluster.AboutCameras:
		parameters := url.Values{"expected": {"1"}}
		if q.JustStarted {
			parameters.Set("started", string(s.addrs.URL))
		}
		a.OK = s.askPeer(ctx, q.Peer, "/peer/cameras", parameters, &a.Statement) == nil
	case cluster.AboutMembers:
		parameters := url.Values{"asker": {string(s.addrs.URL)}}
		if ready {
			parameters.Set("from", string(s.addrs.URL))
		}
		a.OK = s.askPeer(ctx, q.Peer, "/peer/members", parameters, &a.Records) == nil
	case cluster.AboutDelays:
		began, left := time.Now(), new(atomic.Int64) // a new connection's handshake is no part of the round trip
		traced := httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(httptrace.GotConnInfo) { left.Store(int64(time.Since(began))) }})
		a.OK = s.askPeer(traced, q.Peer, "/peer/arrears", url.Values{"camera": {q.Camera}}, &a.Accounts) == nil
		a.RoundTrip = time.Since(began) - time.Duration(left.Load())
	}
	return a
}

// await begins a round of questions on the loop, and returns it once it is done, or nil.
func (s *Server) await(ctx context.Context, begin func(units.Instant) *cluster.Round) (round *cluster.Round) {
	if s.endpoint.Do(ctx, func(now units.Instant) { round = begin(now) }) != nil {
		return nil
	}
	select {
	case <-round.Done():
		return round
	case <-ctx.Done():
		return nil
	}
}

// confirmMissing has every relay asked for a camera that the loop takes for missing. See relay.Relay.Deny.
func (s *Server) confirmMissing(ctx context.Context, camera string) (refusal *session.Refusal) {
	call := s.await(ctx, s.relay.Cluster().RollCall)
	if call == nil || s.endpoint.Do(ctx, func(now units.Instant) { refusal = s.relay.Deny(now, camera, call) }) != nil {
		return &session.Refusal{Reason: session.Busy, Detail: stuck.Error}
	}
	return s.upstream.confirm(ctx, camera, refusal)
}

// confirmMissingAtLength is confirmMissing for a client that will not ask again. No edge can be asked, so it waits for their next reports.
func (s *Server) confirmMissingAtLength(ctx context.Context, camera string) *session.Refusal {
	asked := transport.Now()
	awaitsEdge := func() bool {
		awaits, _ := ask(ctx, s, func(r *relay.Relay, now units.Instant) bool { return r.Cluster().AwaitsEdge(now, asked, camera) })
		return awaits
	}
	if refusal := s.confirmMissing(ctx, camera); refusal == nil || refusal.Reason != session.NoCamera || !awaitsEdge() {
		return refusal
	}
	for awaitsEdge() {
		time.Sleep(250 * time.Millisecond)
	}
	return s.confirmMissing(ctx, camera)
}

// discovery returns what NATS may be hiding from the loop.
func (s *Server) discovery(unsignedBefore uint64) (_ cluster.Discovery, unsigned uint64) {
	stats := s.bus.Stats()
	return cluster.Discovery{Blind: s.config.BusListen != "" || !stats.Connected, Foreign: stats.Unsigned != unsignedBefore}, stats.Unsigned
}

// followDiscovery tells the loop of each change in that. It begins blind, since those who ignore it on NATS show only by their next beat.
func (s *Server) followDiscovery() {
	tick := time.NewTicker(250 * time.Millisecond)
	defer tick.Stop()
	told, unsigned := cluster.Discovery{Blind: true}, uint64(0)
	for life := s.life; life.Err() == nil; {
		var d cluster.Discovery
		if d, unsigned = s.discovery(unsigned); d != told {
			told = d
			s.endpoint.Do(life, func(now units.Instant) { s.relay.Cluster().SetDiscovery(now, d) })
		}
		select {
		case <-tick.C:
		case <-life.Done():
		}
	}
}

func (s *Server) ownCameras(ctx context.Context, parameters url.Values) (any, *problem) {
	own, err := s.statement.take(s)
	if asker := session.Address(parameters.Get("started")); asker != "" && err == nil {
		ctx, cancel := context.WithTimeout(ctx, loopPatience)
		defer cancel()
		own.Awaited, err = ask(ctx, s, func(r *relay.Relay, _ units.Instant) []string {
			return append(r.Cluster().LastSeenOn(asker), own.Awaited...)
		})
	}
	if err != nil {
		return nil, stuck
	}
	return own, nil
}

func (s *Server) ownArrears(ctx context.Context, parameters url.Values) (any, *problem) {
	ctx, cancel := context.WithTimeout(ctx, loopPatience)
	defer cancel()
	said, err := ask(ctx, s, func(r *relay.Relay, now units.Instant) relay.Accounts {
		return r.Accounts(now, parameters.Get("camera"))
	})
	if err != nil {
		return nil, stuck
	}
	return said, nil
}
