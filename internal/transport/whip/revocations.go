package whip

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/steadycast/steadycast/internal/protocol/revocation"
	"github.com/steadycast/steadycast/internal/protocol/session"
)

// ErrNoRelay is returned for an answer that no relay would give.
var ErrNoRelay = errors.New("what answered was no relay")

// Call sends JSON, unless body is nil, and reads the JSON that answers it. The request must be safe to repeat.
// The status is zero if nothing answered.
func (d *Dialer) Call(ctx context.Context, method, target, token string, body, into any) (status int, err error) {
	var text []byte
	if body != nil {
		if text, err = json.Marshal(body); err != nil {
			return 0, err
		}
	}
	header := http.Header{"Content-Type": {"application/json"}, "Idempotency-Key": nil}
	response, err := d.Transfer(ctx, method, target, token, header, bytes.NewReader(text), len(text))
	if err != nil {
		return 0, err
	}
	defer response.Body.Close()
	if status = response.StatusCode; status != http.StatusOK {
		if problem, ok := ProblemOf(response); ok {
			return status, errors.New(problem.Error)
		}
		return status, fmt.Errorf("%w, and said %s", ErrNoRelay, response.Status)
	}
	if text, err = io.ReadAll(io.LimitReader(response.Body, revocation.MaxJSON)); err == nil && json.Unmarshal(text, into) != nil {
		err = ErrNoRelay
	}
	return status, err
}

// Follower keeps up with a cluster's revocations from outside it.
type Follower struct {
	Dialer *Dialer
	Relays []session.Address // at least one; it learns the rest
	Token  func() string
	// Take is given all that any relay has told of, first when one answers, and then at each change.
	Take func(*revocation.List)
	// Failed is told why a relay did not answer.
	Failed func(session.Address, error)
}

// Run asks two relays twice a second until ctx ends: one that has been answering, and each in turn, in case that one is cut off.
// It waits for neither, so relays that are dead delay nothing.
func (f Follower) Run(ctx context.Context) {
	type answer struct {
		revocation.Listing
		from  session.Address
		token string
		err   error
	}
	var running sync.WaitGroup
	defer running.Wait()
	var token, have string
	known, relays, good := revocation.Of(), f.Relays, f.Relays[0]
	answers, asking := make(chan answer), map[session.Address]bool{}
	ask := func(relay session.Address) {
		if asking[relay] {
			return
		}
		asking[relay] = true
		a, target := answer{from: relay, token: token}, string(relay)+revocation.Path+"?have="+have
		running.Go(func() {
			limited, cancel := context.WithTimeout(ctx, 2*patience)
			defer cancel()
			if _, a.err = f.Dialer.Call(limited, http.MethodGet, target, a.token, nil, &a.Listing); a.err == nil && a.Digest == "" {
				a.err = ErrNoRelay
			}
			select {
			case answers <- a:
			case <-ctx.Done():
			}
		})
	}
	for turn, next := 0, time.After(0); ; {
		select {
		case <-ctx.Done():
			return
		case <-next:
			if latest := f.Token(); latest != token { // it may be shown more
				token, have = latest, ""
			}
			turn, next = turn+1, time.After(500*time.Millisecond)
			ask(good)
			ask(relays[turn%len(relays)])
		case a := <-answers:
			if delete(asking, a.from); a.err != nil {
				f.Failed(a.from, a.err)
				continue
			}
			good, relays = a.from, slices.Compact(slices.Sorted(slices.Values(slices.Concat(f.Relays, a.Relays))))
			if a.Revoked != nil {
				if known = known.Merge(a.Revoked); a.token == token {
					have = a.Digest
				}
				f.Take(known)
			}
		}
	}
}
