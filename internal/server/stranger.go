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
	"github.com/steadycast/steadycast/internal/transport/whip"
)

const (
	// strangersEvery is how often the address of a peer that is not heard is looked at.
	strangersEvery = 2 * time.Second
	// One that proved a relay's is left alone for clearedFor, unless it stops answering. Without NATS, no peer is heard.
	clearedFor = 30 * time.Second
)

// strangers are the addresses of peers at which some other web server answers.
// Neither lists nor routes name them, since a client that makes no challenge, such as a page, would take its token there.
type strangers struct {
	mu    sync.Mutex
	found []session.Address
	named []session.Address // what lists have wanted to name since the last look
	// first is held during the first look, which a list must not outrun.
	first sync.RWMutex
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

// findStrangers begins with all of --peers, so that the first list or route is not too early.
func (s *Server) findStrangers() {
	tick := time.NewTicker(strangersEvery)
	defer tick.Stop()
	looked := sync.OnceFunc(s.strangers.first.Unlock)
	suspects, cleared := s.namedPeers, map[session.Address]time.Time{}
	for st := &s.strangers; ; {
		var found []session.Address
		identities := make([]whip.Identity, len(suspects))
		eachAtOnce(suspects, func(i int, peer session.Address) { identities[i] = s.look(peer) })
		for i, identity := range identities {
			if identity == whip.Stranger {
				found = append(found, suspects[i])
			} else if identity == whip.Relay {
				cleared[suspects[i]] = time.Now()
			}
		}
		st.mu.Lock()
		st.found = found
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
