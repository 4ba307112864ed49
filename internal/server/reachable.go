package server

import (
	"slices"
	"sync"
	"time"

	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/relay"
)

// A relay whose proxy has died is still heard, and no other figure of its own or of its peers changes.

// reachGoodFor is how long a look at the peers stands, however often the relay is scraped.
const reachGoodFor = 2 * time.Second

// reachability is what came of last asking each peer at its URL.
type reachability struct {
	mu          sync.Mutex
	askedAt     time.Time
	unreachable []session.Address
}

// unreachablePeers counts those that are heard, and did not answer. It has them asked for the next scrape, so that none waits for them.
func (s *Server) unreachablePeers() int {
	s.reach.mu.Lock()
	defer s.reach.mu.Unlock()
	if time.Since(s.reach.askedAt) >= reachGoodFor {
		s.reach.askedAt = time.Now()
		go s.lookAtPeers() // which ends with the relay's life
	}
	return len(s.reach.unreachable)
}

func (s *Server) lookAtPeers() {
	peers := addressesOf(slices.DeleteFunc(slices.Clone(s.sample.Load().snapshot.Peers), func(peer relay.Load) bool { return peer.Draining }))
	eachAtOnce(peers, func(i int, peer session.Address) {
		if s.answers(peer) {
			peers[i] = ""
		}
	})
	peers = slices.DeleteFunc(peers, func(peer session.Address) bool { return peer == "" })
	s.reach.mu.Lock()
	defer s.reach.mu.Unlock()
	for _, peer := range peers {
		if !slices.Contains(s.reach.unreachable, peer) && s.life.Err() == nil {
			s.log.Warn("a relay is heard, but does not answer at its URL; check its proxy", "relay", peer)
		}
	}
	s.reach.unreachable = peers
}
