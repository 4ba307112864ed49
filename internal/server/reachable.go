package server

import (
	"slices"
	"sync"
	"time"

	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/relay"
)

// A relay whose proxy has died is still heard, and no other figure of its own or of its peers changes.

const (
	// reachGoodFor is how long a look at the peers stands, however often the relay is scraped.
	reachGoodFor = 2 * time.Second
	// reachAtOnce is how many peers one look takes in turn, beside those that failed the last. If each relay asked all the
	// others, that would take a tenth of their CPU in a fleet of 160.
	reachAtOnce = 8
	// reachPatience is long, since nobody waits for a look, and a peer that is only late has no fault in its proxy.
	reachPatience = 4 * time.Second
)

// reachability is what came of last asking each peer at its URL.
type reachability struct {
	mu          sync.Mutex
	askedAt     time.Time
	looking     bool
	unreachable []session.Address
	next        int // the place, among the peers, of the next to take its turn
}

// due returns the peers to ask now. Each relay starts at its own place, so that between them they soon ask all.
func (r *reachability) due(self session.Address, peers []session.Address) (due []session.Address) {
	r.mu.Lock()
	defer r.mu.Unlock()
	own, _ := slices.BinarySearch(peers, self)
	for i, peer := range peers {
		if turn := (i + 2*len(peers) - own - r.next%len(peers)) % len(peers); turn < reachAtOnce || slices.Contains(r.unreachable, peer) {
			due = append(due, peer)
		}
	}
	r.next += reachAtOnce
	return due
}

// unreachablePeers counts those that are heard, and did not answer. It has them asked for the next scrape, so that none waits for them.
func (s *Server) unreachablePeers() int {
	s.reach.mu.Lock()
	defer s.reach.mu.Unlock()
	if !s.reach.looking && time.Since(s.reach.askedAt) >= reachGoodFor {
		s.reach.askedAt, s.reach.looking = time.Now(), true
		go s.lookAtPeers() // which ends with the relay's life
	}
	return len(s.reach.unreachable)
}

func (s *Server) lookAtPeers() {
	peers := addressesOf(slices.DeleteFunc(slices.Clone(s.sample.Load().snapshot.Peers), func(peer relay.Load) bool { return peer.Draining }))
	slices.Sort(peers)
	peers = s.reach.due(s.addrs.URL, peers)
	eachAtOnce(peers, func(i int, peer session.Address) {
		if s.answersWithin(reachPatience, peer) {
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
	s.reach.unreachable, s.reach.looking = peers, false
}
