package server

import (
	"context"
	"crypto/rand"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/steadycast/steadycast/internal/protocol/session"
)

// A session that was opened through a balancer is renewed and ended through it, and so at any relay. A redirect
// would not do: a browser drops its token there, and our own clients take theirs to no address that an answer names.

// newKey returns the secret in a session's URL. Its mark tells the other relays, and nobody else, whose it is.
func (s *Server) newKey() string { return s.marked(rand.Text(), s.addrs.URL) }

func (s *Server) marked(random string, owner session.Address) string {
	return random + "-" + s.config.Secret.Mark(random+" "+string(owner))
}

// youngFor is how long after its start a relay may not have heard of every peer.
const youngFor = 5 * time.Second

// ownerOf returns the peer that made a key, or "". It reports whether there is one, or may be one that is not known yet.
func (s *Server) ownerOf(key string) (owner session.Address, anothers bool) {
	const longest = 64
	random, mark, ok := strings.Cut(key, "-")
	madeBy := func(relay session.Address) bool {
		return slices.Contains(s.config.secrets().Marks(random+" "+string(relay)), mark)
	}
	if !ok || len(key) > longest || len(key) != len(s.marked(random, s.addrs.URL)) || madeBy(s.addrs.URL) || !s.clustered() {
		return "", false
	}
	peers, err := s.roll.take(s) // the sample lacks those that were first heard in the last second
	peers = slices.Clone(peers)
	for _, peer := range s.knownPeers() {
		peers = append(peers, peer.Address)
	}
	for _, peer := range peers {
		if madeBy(peer) {
			return peer, true
		}
	}
	return "", err != nil || !s.sample.Load().snapshot.KnowsAll || time.Since(s.began) < youngFor
}

func (s *Server) mayBeAnothers(key string) bool {
	_, anothers := s.ownerOf(key)
	return anothers
}

// passOn answers a request for a session that is not here with its owner's answer.
func (s *Server) passOn(w http.ResponseWriter, r *http.Request) *problem {
	key := r.PathValue("key")
	owner, anothers := s.ownerOf(key)
	if !anothers || r.URL.Query().Has("passed") {
		return noSession
	}
	if _, no := s.door.read(r); no != nil && r.Method == http.MethodPatch { // the owner cannot see how the token came
		return no
	}
	unreached := refuse(http.StatusServiceUnavailable, "this session is on another relay, which cannot be asked just now; try again")
	if owner == "" { // a 404 would be taken for the session's end
		return unreached
	}
	ctx, cancel := context.WithTimeout(r.Context(), 2*peerPatience)
	defer cancel()
	allowance := s.crowd.passedOn
	if _, no := s.door.check(r); no == nil && r.Method == http.MethodPatch { // a key outlives its session, and its token
		allowance = s.crowd.renewalsPassedOn
	}
	if !allowance.Allow() {
		return unreached
	}
	status, said, err := s.peers.PassOn(ctx, owner, r.Method, "/session/"+key+"?passed=1", bearer(r))
	switch {
	case err != nil:
		return unreached
	case said.Error != "":
		return &problem{status, said}
	}
	w.WriteHeader(status)
	return nil
}
