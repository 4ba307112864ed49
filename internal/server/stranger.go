package server

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/relay"
	"github.com/steadycast/steadycast/internal/transport/whip"
)

const (
	// strangersEvery is how often the address of a peer that is not heard is looked at.
	strangersEvery = 2 * time.Second
	// One that proved a relay's is left alone for clearedFor, unless it stops answering. Without NATS, no peer is heard.
	clearedFor = 30 * time.Second
)

// strangers are the addresses of peers at which some other web server answers.
// Neither lists nor routes name them, since clients would take their tokens there.
type strangers struct {
	mu    sync.Mutex
	found []session.Address
	named []session.Address // what lists have wanted to name since the last look
	// first is held during the first look, which a list must not outrun.
	first sync.RWMutex
	// firstLooks waits for what that look finds at one of --peers. Each has its own, so that a dead one holds up no other.
	firstLooks map[session.Address]func() whip.Identity
}

// suspectPeers comes before the loops run, since they dial at once.
func (s *Server) suspectPeers() {
	s.strangers.firstLooks = map[session.Address]func() whip.Identity{}
	for _, peer := range s.namedPeers {
		s.strangers.firstLooks[peer] = sync.OnceValue(func() whip.Identity { return s.look(peer) })
	}
}

// without returns the addresses that are not strangers, and has all of them looked at.
func (st *strangers) without(addresses []session.Address) []session.Address {
	if len(addresses) == 0 {
		return nil
	}
	st.first.RLock()
	defer st.first.RUnlock()
	st.mu.Lock()
	defer st.mu.Unlock()
	st.named = union(st.named, addresses)
	return slices.DeleteFunc(addresses, func(a session.Address) bool { return slices.Contains(st.found, a) })
}

// vet keeps the cluster's credentials from a stranger. It looks again, so that a peer which is back need not wait.
func (s *Server) vet(ctx context.Context, peer session.Address) *session.Refusal {
	st := &s.strangers
	st.mu.Lock()
	suspect, firstLook := slices.Contains(st.found, peer), st.firstLooks[peer]
	st.mu.Unlock()
	if firstLook != nil {
		suspect = firstLook() == whip.Stranger
	}
	// One that the Bus hears is a relay, whatever its proxy makes of our look.
	if !suspect || slices.ContainsFunc(s.sample.Load().snapshot.Peers, func(p relay.Load) bool { return p.Address == peer }) ||
		s.peers.Identify(ctx, peer) == whip.Relay {
		return nil
	}
	return &session.Refusal{Reason: session.Unreachable, Detail: fmt.Sprintf("what answers at %s is no relay", peer)}
}

// findStrangers begins with all of --peers, so that the first list or route is not too early.
func (s *Server) findStrangers() {
	tick := time.NewTicker(strangersEvery)
	defer tick.Stop()
	looked := sync.OnceFunc(s.strangers.first.Unlock)
	suspects, cleared := s.namedPeers, map[session.Address]time.Time{}
	look := func(peer session.Address) whip.Identity { return s.strangers.firstLooks[peer]() }
	for st := &s.strangers; ; {
		var found []session.Address
		for i, identity := range identify(suspects, look) {
			if identity == whip.Stranger {
				found = append(found, suspects[i])
			} else if identity == whip.Relay {
				cleared[suspects[i]] = time.Now()
			}
		}
		st.mu.Lock()
		st.found, st.firstLooks, look = found, nil, s.look
		st.mu.Unlock()
		looked()
		ask(s.life, s, func(r *relay.Relay, _ units.Instant) bool { r.NoteStrangers(found); return true })
		select {
		case <-tick.C:
		case <-s.life.Done():
			return
		}
		state := s.sample.Load().snapshot
		st.mu.Lock()
		suspects, st.named = union(union(st.named, found), state.Unreached), nil
		st.mu.Unlock()
		maps.DeleteFunc(cleared, func(_ session.Address, at time.Time) bool { return time.Since(at) > clearedFor })
		for _, peer := range state.Unheard { // routes end with these, even if they said goodbye
			if _, ok := cleared[peer.Address]; !ok {
				suspects = union(suspects, []session.Address{peer.Address})
			}
		}
	}
}

func (s *Server) look(address session.Address) whip.Identity {
	ctx, cancel := context.WithTimeout(s.life, peerPatience)
	defer cancel()
	return s.peers.Identify(ctx, address)
}

func identify(addresses []session.Address, look func(session.Address) whip.Identity) []whip.Identity {
	identities := make([]whip.Identity, len(addresses))
	var asking sync.WaitGroup
	for i, address := range addresses {
		asking.Go(func() { identities[i] = look(address) })
	}
	asking.Wait()
	return identities
}
