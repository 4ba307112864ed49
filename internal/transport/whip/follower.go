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

	"golang.org/x/net/http/httpguts"

	"github.com/steadycast/steadycast/internal/protocol/revocation"
	"github.com/steadycast/steadycast/internal/protocol/session"
)

// Follower keeps up with a cluster's revocations from outside it.
type Follower struct {
	Dialer *Dialer
	Relays []session.Address // at least one; it learns the rest
	// Token returns the newest. A relay that refuses that is shown those that were last taken.
	Token func() string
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
	token   string
	taken   []bearer // the latest first
	relays  []session.Address
	good    session.Address // the last to answer
	source  session.Address // whose list is being fetched
	asking  map[session.Address]bool
	answers chan listed
	running sync.WaitGroup
}

// bearer is a token, and the digest of the last list that was fetched with it. Another may be shown more.
type bearer struct{ token, have string }

const mostTaken = 3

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
			s.token, turn, next = f.Token(), turn+1, time.After(500*time.Millisecond)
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
	a, bearers := listed{from: relay}, s.bearers()
	s.running.Go(func() {
		parameters, silence := s.Parameters(), 2*patience
		if sketch == nil {
			parameters.Set("brief", "true")
		} else {
			parameters.Set("sketch", base64.RawURLEncoding.EncodeToString(sketch))
			silence = 4 * time.Second // the connection is open, and other relays wait their turn
		}
		for _, b := range bearers {
			parameters.Set("have", b.have)
			status, err := s.Dialer.CallUntilSilent(ctx, silence, http.MethodGet, string(relay)+revocation.Path+"?"+parameters.Encode(), b.token, nil, &a.Listing)
			if a.token, a.err = b.token, err; session.ReasonOf(status) != session.Denied && httpguts.ValidHeaderFieldValue(b.token) {
				break
			}
		}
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
	switch b := s.noteTaken(a.token); {
	case a.Revoked != nil:
		s.Known, b.have = s.Known.Merge(a.Revoked), a.Digest
		s.Take(s.Known, a.Listing)
	case a.Digest == b.have:
		s.Take(s.Known, a.Listing)
	case s.source == "":
		s.setSource(a.from)
		s.ask(ctx, a.from, s.Known.Sketch())
	}
}

// bearers returns the tokens to try, in order.
func (s *following) bearers() []bearer {
	all := []bearer{{token: s.token}}
	for _, b := range s.taken {
		if b.token == s.token {
			all[0] = b
		} else {
			all = append(all, b)
		}
	}
	return all
}

func (s *following) noteTaken(token string) *bearer {
	i := slices.IndexFunc(s.taken, func(b bearer) bool { return b.token == token })
	if i < 0 {
		i, s.taken = 0, slices.Insert(s.taken[:min(len(s.taken), mostTaken-1)], 0, bearer{token: token})
	}
	return &s.taken[i]
}

func (s *following) setSource(relay session.Address) {
	if s.source = relay; s.Fetching != nil {
		s.Fetching(relay != "")
	}
}

func union(a, b []session.Address) []session.Address {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(a, b))))
}
