package server

import (
	"context"
	"net/http"
	"net/url"
	"slices"
	"sync"
	"time"

	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/relay"
	"github.com/steadycast/steadycast/internal/server/durable"
)

// A relay takes its history and webhook events back before it is ready, and hands them on before it ends.
// So they outlive a replacement of each relay in turn, however quick. Neither wait holds up video.

const (
	// Each ends so long after it began, or after a part of a large history last moved.
	takeBackWithin, handOnWithin = 5 * time.Second, 3 * time.Second
	// handedOnBy, from the signal, ends the second in any case. It leaves time for the last save before a supervisor kills the relay.
	handedOnBy = 28 * time.Second
	// findPeersWithin is the part of the first in which a relay that was named no peers waits to hear of some.
	findPeersWithin = 3 * time.Second
)

var leavingToo = refuse(http.StatusServiceUnavailable, "this relay is stopping too")

// freshPeers is knownAddresses as of now, and not of the last sample. found says that there is no use in waiting for more.
func (s *Server) freshPeers(ctx context.Context) (peers []session.Address, found bool) {
	snapshot, err := ask(ctx, s, (*relay.Relay).Snapshot)
	if err != nil {
		return s.knownAddresses(), true
	}
	return addressesOf(s.peersIn(&snapshot)), snapshot.KnowsAll || len(snapshot.Peers)+len(s.namedPeers) > 0
}

func (s *Server) takeBack() {
	defer s.takenBack.Store(true)
	ctx, cancel := s.whileHistoryMoves(s.life, takeBackWithin)
	defer cancel()
	defer s.state.awaitLoads(ctx)
	if !s.clustered() {
		return
	}
	peers, found := s.freshPeers(ctx)
	for ; !found && time.Since(s.began) < findPeersWithin; peers, found = s.freshPeers(ctx) {
		time.Sleep(50 * time.Millisecond)
	}
	var taking sync.WaitGroup
	taking.Go(func() { s.takeBackHistory(ctx, peers) })
	taking.Go(func() { s.takeBackEvents(ctx, peers) })
	taking.Wait()
}

// whileHistoryMoves returns a context that ends once no part of a large history has come or gone for so long.
func (s *Server) whileHistoryMoves(parent context.Context, patience time.Duration) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(parent)
	go func() {
		defer cancel()
		for wait := patience; wait > 0; wait = patience - time.Since(s.began) + time.Duration(s.historyMovedAt.Load()) {
			select {
			case <-time.After(wait):
			case <-ctx.Done():
				return
			}
		}
	}()
	return ctx, cancel
}

func (s *Server) handOn(signalled time.Time) {
	s.leaving.Store(true)
	atLatest, stop := context.WithTimeout(s.life, max(handOnWithin, handedOnBy-time.Since(signalled)))
	defer stop()
	ctx, cancel := s.whileHistoryMoves(atLatest, handOnWithin)
	defer cancel()
	peers, _ := s.freshPeers(ctx)
	var handing sync.WaitGroup
	handing.Go(func() { _ = s.state.each(ctx, (*durable.Keeper).Flush) }) // closeState tries again, and tells
	handing.Go(func() { s.flushJoining(ctx) })
	handing.Go(func() { s.handOnHistory(ctx, peers) })
	handing.Go(func() { s.handOnEvents(ctx, peers) })
	handing.Go(func() { s.denials.copySightings(ctx, s.door.postdated.sightings()) })
	handing.Wait()
}

// askToTake has a peer fetch something from this relay, and reports whether it has, and is staying.
// To post it would not do, since proxies limit the size of a request.
func (s *Server) askToTake(ctx context.Context, peer session.Address, path string, parameters url.Values) bool {
	parameters.Set("from", string(s.addrs.URL))
	return s.fetchFromPeer(ctx, peer, path, parameters, &struct{}{}) == nil
}

// taker serves the other end of askToTake.
func (s *Server) taker(take func(ctx context.Context, from session.Address, parameters url.Values) bool) handler {
	return s.forPeers(func(ctx context.Context, parameters url.Values) (any, *problem) {
		switch from := session.Address(parameters.Get("from")); {
		case !s.isPeer(from): // or the cluster's credential would go wherever the request said
			return nil, refuse(http.StatusNotFound, "no such relay is known")
		case s.leaving.Load():
			return nil, leavingToo
		case !take(ctx, from, parameters):
			return nil, refuse(http.StatusServiceUnavailable, "this relay could not take that")
		case s.leaving.Load(): // it may have handed its own on before this came
			return nil, leavingToo
		}
		return struct{}{}, nil
	})
}

func (s *Server) isPeer(address session.Address) bool {
	roll, _ := s.roll.take(s) // the sample lacks those that were first heard in the last second
	return slices.Contains(roll, address) || lists(s.knownPeers(), address)
}
