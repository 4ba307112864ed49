package whip

import (
	"cmp"
	"context"
	"encoding/base64"
	"net/http"
	"net/url"
	"slices"
	"sync"
	"time"

	"github.com/steadycast/steadycast/internal/protocol/revocation"
	"github.com/steadycast/steadycast/internal/protocol/session"
)

// Follower keeps up with a cluster's revocations from outside it.
type Follower struct {
	Dialer *Dialer
	Relays []session.Address // at least one; it learns the rest
	Token  func() string
	// More, if set, returns relays that were learnt in some other way.
	More func() []session.Address
	// Parameters returns more for each request, in a map of its own.
	Parameters func() url.Values
	// Known, which may be nil, need not be sent again.
	Known *revocation.List
	// Take is given all that is known, and a relay's answer, whenever that shows that this covers the relay's list.
	Take func(all *revocation.List, said revocation.Listing)
	// Fetching, if set, is told when a relay is known to have another list, and when that has come or it has fallen silent.
	Fetching func(bool)
	// Answered, if set, is told of each relay that does.
	Answered func(session.Address)
	// Failed is told why a relay did not answer.
	Failed func(session.Address, error)
}

// following is a Follower that is running.
type following struct {
	Follower
	token, have string
	relays      []session.Address
	good        session.Address // the last to answer
	source      session.Address // whose list is being fetched
	asking      map[session.Address]bool
	answers     chan listed
	running     sync.WaitGroup
}

type listed struct {
	revocation.Listing
	from  session.Address
	token string
	err   error
}

// Run asks two relays for their digests twice a second until ctx ends: one that has been answering, and each in turn, in case that one is cut off.
// It waits for neither, so relays that are dead delay nothing. What differs is fetched from one at a time, since all share a link.
func (f Follower) Run(ctx context.Context) {
	s := &following{Follower: f, relays: f.Relays, good: f.Relays[0], asking: map[session.Address]bool{}, answers: make(chan listed)}
	s.Known = cmp.Or(f.Known, revocation.Of())
	defer s.running.Wait()
	for turn, next := 0, time.After(0); ; {
		select {
		case <-ctx.Done():
			return
		case <-next:
			if latest := f.Token(); latest != s.token { // it may be shown more
				s.token, s.have = latest, ""
			}
			turn, next = turn+1, time.After(500*time.Millisecond)
			if f.More != nil {
				s.relays = union(s.relays, f.More())
			}
			s.ask(ctx, s.good, nil)
			s.ask(ctx, s.relays[turn%len(s.relays)], nil)
		case a := <-s.answers:
			s.answered(ctx, a)
		}
	}
}

// ask is for a digest alone, unless there is a sketch.
func (s *following) ask(ctx context.Context, relay session.Address, sketch revocation.Sketch) {
	if s.asking[relay] {
		return
	}
	s.asking[relay] = true
	a, have := listed{from: relay, token: s.token}, s.have
	s.running.Go(func() {
		parameters, silence := s.Parameters(), 2*patience
		if parameters.Set("have", have); sketch == nil {
			parameters.Set("brief", "true")
		} else {
			parameters.Set("sketch", base64.RawURLEncoding.EncodeToString(sketch))
			silence = 4 * time.Second // the connection is open, and other relays wait their turn
		}
		_, a.err = s.Dialer.CallUntilSilent(ctx, silence, http.MethodGet, string(relay)+revocation.Path+"?"+parameters.Encode(), a.token, nil, &a.Listing)
		if a.err == nil && a.Digest == "" {
			a.err = ErrNoRelay
		}
		select {
		case s.answers <- a:
		case <-ctx.Done():
		}
	})
}

func (s *following) answered(ctx context.Context, a listed) {
	if delete(s.asking, a.from); a.from == s.source {
		defer s.setSource("")
	}
	if a.err != nil {
		s.Failed(a.from, a.err)
		return
	}
	if s.Answered != nil {
		s.Answered(a.from)
	}
	s.good, s.relays = a.from, union(s.Relays, a.Relays)
	switch {
	case a.Revoked != nil:
		if s.Known = s.Known.Merge(a.Revoked); a.token == s.token {
			s.have = a.Digest
		}
		s.Take(s.Known, a.Listing)
	case a.Digest == s.have:
		s.Take(s.Known, a.Listing)
	case s.source == "":
		s.setSource(a.from)
		s.ask(ctx, a.from, s.Known.Sketch())
	}
}

func (s *following) setSource(relay session.Address) {
	if s.source = relay; s.Fetching != nil {
		s.Fetching(relay != "")
	}
}

func union(a, b []session.Address) []session.Address {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(a, b))))
}
