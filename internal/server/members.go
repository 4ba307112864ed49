package server

import (
	"context"
	"maps"
	"math/rand/v2"
	"net/http"
	"net/url"
	"slices"
	"sync"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/cluster/presence"
	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/relay"
	"github.com/steadycast/steadycast/internal/server/overview"
	"github.com/steadycast/steadycast/internal/transport"
	"github.com/steadycast/steadycast/internal/transport/whip"
)

// A silent member cannot speak for itself. So relays pass on what they know of who belongs, by HTTP, which needs no NATS.

const (
	// A relay fetches one peer's records every gossipEvery, and looks for its first peer every joinEvery.
	gossipEvery, joinEvery = 2 * time.Second, 100 * time.Millisecond
	retiredEvery           = 500 * time.Millisecond
	// removeScope is that of the credential with which a relay passes on an operator's removal.
	removeScope = "remove"
)

// gossip learns the members from every peer that answers, and then keeps up with one at a time.
func (s *Server) gossip() {
	var busMissedAt, unsignedAt time.Time
	var unsigned uint64
	var joined, everAcquainted bool
	if len(s.config.NATS) > 0 { // those who ignore this relay there show only by their next beat
		busMissedAt = time.Now()
	}
	for wait := joinEvery; ; {
		select {
		case <-time.After(wait):
		case <-s.life.Done():
			return
		}
		var peers []session.Address
		var caughtUp, acquainted bool
		first := s.loops[0]
		if first.endpoint.Do(s.life, func(now units.Instant) {
			peers, caughtUp, acquainted = first.relay.Reachable(now), first.relay.CaughtUp(), len(first.relay.Peers()) > 0
		}) != nil {
			return
		}
		everAcquainted = everAcquainted || acquainted
		// Any number of relays may have a route to this one, or be on a NATS that cannot be reached.
		if s.config.BusListen != "" || !first.bus.Stats().Connected {
			busMissedAt = time.Now()
		}
		// What is not signed may be the word of relays that are older, or have yet to be given a new secret.
		if now := first.bus.Stats().Unsigned; now != unsigned {
			unsigned, unsignedAt = now, time.Now()
		}
		switch {
		case time.Since(unsignedAt) <= gossipEvery:
			s.setJoining(true)
			joined, wait = false, joinEvery
		case joined && len(peers) > 0:
			s.fetchRecords(peers[rand.IntN(len(peers))])
		case !joined && caughtUp && (everAcquainted || time.Since(busMissedAt) > gossipEvery):
			told := make([]bool, len(peers))
			eachAtOnce(peers, func(i int, peer session.Address) { told[i] = s.fetchRecords(peer) })
			joined, wait = !acquainted || slices.Contains(told, true), gossipEvery
			s.setJoining(!joined)
		}
	}
}

// watchRetired keeps proving that the relays which said goodbye are still down.
func (s *Server) watchRetired() {
	for {
		select {
		case <-time.After(retiredEvery):
		case <-s.life.Done():
			return
		}
		ctx, cancel := context.WithTimeout(s.life, peerPatience)
		s.proveDown(ctx)
		cancel()
	}
}

// proveDown returns the relays that have said goodbye, and whose addresses refuse a connection now.
func (s *Server) proveDown(ctx context.Context) []session.Address {
	var retired []session.Address
	first := s.loops[0]
	if first.endpoint.Do(ctx, func(units.Instant) { retired = first.relay.Retired() }) != nil {
		return nil
	}
	eachAtOnce(retired, func(i int, peer session.Address) {
		asked := transport.Now()
		if retired[i] = ""; s.peers.Identify(ctx, peer) != whip.Nobody {
			return
		}
		if down, err := ask(ctx, s, func(r *relay.Relay, _ units.Instant) bool { return r.NoteRefused(asked, peer) }); err == nil && all(down) {
			retired[i] = peer
		}
	})
	return slices.DeleteFunc(retired, func(peer session.Address) bool { return peer == "" })
}

func (s *Server) setJoining(joining bool) {
	ask(s.life, s, func(r *relay.Relay, _ units.Instant) bool { r.SetJoining(joining); return true })
}

func eachAtOnce(peers []session.Address, f func(int, session.Address)) {
	var running sync.WaitGroup
	for i, peer := range peers {
		running.Go(func() { f(i, peer) })
	}
	running.Wait()
}

// fetchRecords reports whether the peer gave them.
func (s *Server) fetchRecords(peer session.Address) bool {
	var records []presence.Record
	asked, parameters := transport.Now(), url.Values{}
	if ready, _ := s.ready.take(s); ready {
		parameters.Set("from", string(s.addrs.URL))
	}
	return s.askPeer(s.life, peer, "/peer/members", parameters, &records) == nil && s.mergeRecords(s.life, asked, records...) == nil
}

func (s *Server) mergeRecords(ctx context.Context, asked units.Instant, records ...presence.Record) *problem {
	if _, err := ask(ctx, s, func(r *relay.Relay, now units.Instant) bool { r.MergeRecords(now, asked, records); return true }); err != nil {
		return refuse(http.StatusServiceUnavailable, "the relay is stuck, or has stopped; ask another")
	}
	return nil
}

func (s *Server) ownRecords(ctx context.Context, parameters url.Values) (any, *problem) {
	// One that had left is back, which without NATS nothing else would tell.
	if from := session.Address(parameters.Get("from")); s.sample.Load().snapshot.Standings[from] != "" {
		s.mergeRecords(ctx, transport.Now(), presence.Record{Address: from, Standing: presence.Member, AgeMs: peerPatience.Milliseconds()})
	}
	var records []presence.Record
	first := s.loops[0]
	if first.endpoint.Do(ctx, func(now units.Instant) { records = first.relay.Records(now) }) != nil {
		return nil, refuse(http.StatusServiceUnavailable, "the relay is stuck, or has stopped")
	}
	return records, nil
}

// removeRelay ends the membership of a relay that does not answer, here and on every peer.
func (s *Server) removeRelay(ctx context.Context, parameters url.Values) (any, *problem) {
	address, err := whip.ParseAddress(parameters.Get("relay"))
	if err != nil {
		return nil, refuse(http.StatusBadRequest, "give relay= an address from /api/cluster: %v", err)
	}
	standings := s.sample.Load().snapshot.Standings
	if address != s.addrs.URL && standings[address] == "" { // or the cluster's credential would go wherever an operator said
		return nil, refuse(http.StatusNotFound, "no such relay is known; give relay= an address from /api/cluster")
	}
	if s.isAlive(ctx, address) {
		return nil, refuse(http.StatusConflict, "%s is still heard from; to retire it, send it SIGTERM", address)
	}
	if _, no := s.removeHere(ctx, url.Values{"relay": {string(address)}}); no != nil {
		return nil, no
	}
	return map[string]any{"removed": address, "untold": append([]session.Address{}, s.tellOfRemoval(ctx, address)...)}, nil
}

// tellOfRemoval returns the peers that could not be told.
func (s *Server) tellOfRemoval(ctx context.Context, address session.Address) []session.Address {
	passed, standings := url.Values{"relay": {string(address)}}, s.sample.Load().snapshot.Standings
	untold := slices.DeleteFunc(slices.Sorted(maps.Keys(standings)), func(peer session.Address) bool {
		return peer == address || standings[peer] != presence.Member
	})
	ctx, cancel := context.WithTimeout(ctx, peerPatience)
	defer cancel()
	eachAtOnce(untold, func(i int, peer session.Address) {
		status, _, _ := s.peers.PassOn(ctx, peer, http.MethodDelete, "/peer/members?"+passed.Encode(), s.config.Secret.Credential(removeScope, time.Now()))
		if status == http.StatusOK {
			untold[i] = ""
		}
	})
	return slices.DeleteFunc(untold, func(peer session.Address) bool { return peer == "" })
}

// isAlive reports whether a relay is this one, is heard, or answers by that name.
func (s *Server) isAlive(ctx context.Context, address session.Address) bool {
	var report overview.Report
	return address == s.addrs.URL || lists(s.sample.Load().snapshot.Peers, address) ||
		s.askPeer(ctx, address, "/peer/report", url.Values{"limit": {"0"}}, &report) == nil && report.Relay.Address == address
}

func (s *Server) removeHere(ctx context.Context, parameters url.Values) (any, *problem) {
	address := session.Address(parameters.Get("relay"))
	s.log.Info("an operator has removed a relay", "relay", address)
	return struct{}{}, s.mergeRecords(ctx, transport.Now(), presence.Record{Address: address, Standing: presence.Removed})
}

func (s *Server) removeForPeer(w http.ResponseWriter, r *http.Request) *problem {
	if _, no := s.door.checkPeer(r, removeScope); no != nil {
		return no
	}
	return query(s.removeHere).serve(w, r)
}
