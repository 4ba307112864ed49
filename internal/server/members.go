package server

import (
	"cmp"
	"context"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"sync"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/cluster"
	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/relay"
	"github.com/steadycast/steadycast/internal/server/overview"
	"github.com/steadycast/steadycast/internal/transport/whip"
)

// removeScope is that of the credential with which a relay passes on an operator's removal.
const removeScope = "remove"

func eachAtOnce(peers []session.Address, f func(int, session.Address)) {
	var running sync.WaitGroup
	for i, peer := range peers {
		running.Go(func() { f(i, peer) })
	}
	running.Wait()
}

func (s *Server) mergeRecords(ctx context.Context, asked units.Instant, records ...cluster.Record) *problem {
	if _, err := askBeside(ctx, s, func(r *relay.Relay, now units.Instant) bool { r.Cluster().Merge(now, asked, records); return true }); err != nil {
		return stuck
	}
	return nil
}

func (s *Server) ownRecords(ctx context.Context, parameters url.Values) (any, *problem) {
	if no := s.meet(ctx, session.Address(cmp.Or(parameters.Get("asker"), parameters.Get("from")))); no != nil {
		return nil, no
	}
	records, err := askBeside(ctx, s, func(r *relay.Relay, now units.Instant) []cluster.Record {
		r.Cluster().AskedBy(now, session.Address(parameters.Get("from")), peerPatience)
		return r.Cluster().Records(now)
	})
	if err != nil {
		return nil, stuck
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
	if peer := s.whoHears(ctx, address); peer != "" {
		return nil, refuse(http.StatusConflict, "%s is still heard from, by %s; to retire it, send it SIGTERM", address, peer)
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
		return peer == address || standings[peer] != cluster.Member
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

const hearsPath = "/peer/hears"

// whoHears returns a peer that hears a relay, or "".
func (s *Server) whoHears(ctx context.Context, address session.Address) session.Address {
	peers := slices.DeleteFunc(s.knownAddresses(), func(peer session.Address) bool { return peer == address })
	eachAtOnce(peers, func(i int, peer session.Address) {
		var hears bool
		if s.askPeer(ctx, peer, hearsPath, url.Values{"relay": {string(address)}}, &hears) != nil || !hears {
			peers[i] = ""
		}
	})
	return cmp.Or(peers...)
}

func (s *Server) ownHearing(_ context.Context, parameters url.Values) (any, *problem) {
	return lists(s.sample.Load().snapshot.Peers, session.Address(parameters.Get("relay"))), nil
}

func (s *Server) removeHere(ctx context.Context, parameters url.Values) (any, *problem) {
	address := session.Address(parameters.Get("relay"))
	standing, err := askBeside(ctx, s, func(r *relay.Relay, now units.Instant) cluster.Standing {
		r.Cluster().Merge(now, now, []cluster.Record{{Address: address, Standing: cluster.Removed}})
		return r.Cluster().Standing(address)
	})
	if err != nil {
		return nil, stuck
	} else if standing != cluster.Removed {
		return nil, refuse(http.StatusConflict, "%s is still heard from; to retire it, send it SIGTERM", address)
	}
	s.log.Info("an operator has removed a relay", "relay", address)
	s.saveMembers(ctx)
	return struct{}{}, nil
}

func (s *Server) removeForPeer(w http.ResponseWriter, r *http.Request) *problem {
	if _, no := s.door.checkPeer(r, removeScope); no != nil {
		return no
	}
	return query(s.removeHere).serve(w, r)
}

func silentMembers(state relay.Snapshot) (silent []session.Address) {
	for address, standing := range state.Standings {
		if standing != cluster.Removed && !lists(state.Peers, address) && !slices.Contains(state.Down, address) && !slices.Contains(state.Aliases, address) {
			silent = append(silent, address)
		}
	}
	slices.Sort(silent)
	return silent
}
