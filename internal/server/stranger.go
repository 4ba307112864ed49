package server

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/steadycast/steadycast/internal/session"
)

// strangersEvery is how often an address that lists would name is looked at.
const strangersEvery = 2 * time.Second

// strangers are the addresses of peers at which some other web server answers.
// A list does not name them as unreached, since clients would take their tokens there.
type strangers struct {
	mu    sync.Mutex
	found []session.Address
	named []session.Address // what lists have wanted to name since the last look
}

// without returns the addresses that are not strangers, and has all of them looked at.
func (st *strangers) without(addresses []session.Address) []session.Address {
	st.mu.Lock()
	defer st.mu.Unlock()
	st.named = union(st.named, addresses)
	return slices.DeleteFunc(addresses, func(a session.Address) bool { return slices.Contains(st.found, a) })
}

// findStrangers begins with all of --peers, so that the first list is not too early.
func (s *Server) findStrangers() {
	tick := time.NewTicker(strangersEvery)
	defer tick.Stop()
	suspects := s.namedPeers
	for st := &s.strangers; ; {
		found := s.strangersAmong(suspects)
		st.mu.Lock()
		st.found = found
		st.mu.Unlock()
		select {
		case <-tick.C:
		case <-s.life.Done():
			return
		}
		st.mu.Lock()
		suspects, st.named = union(union(st.named, found), s.sample.Load().snapshot.Unreached), nil
		st.mu.Unlock()
	}
}

func (s *Server) strangersAmong(addresses []session.Address) (found []session.Address) {
	ctx, cancel := context.WithTimeout(s.life, peerPatience)
	defer cancel()
	var mu sync.Mutex
	var asking sync.WaitGroup
	for _, address := range addresses {
		asking.Go(func() {
			if s.peers.Stranger(ctx, address) {
				mu.Lock()
				defer mu.Unlock()
				found = append(found, address)
			}
		})
	}
	asking.Wait()
	return found
}
