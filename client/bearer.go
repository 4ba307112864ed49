package client

import (
	"context"
	"crypto/rand"
	"net/http"
	"strings"
	"sync"

	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/protocol/token"
	"github.com/steadycast/steadycast/internal/transport"
	"github.com/steadycast/steadycast/internal/transport/whip"
)

// bearer is a dialer with a client's token. A new token may be bad, or may only have come too soon: before
// its key reached a relay, or before its time began. So both are kept until a relay has taken the new one.
type bearer struct {
	*whip.Dialer

	mu      sync.Mutex
	token   string // that offers show
	taken   string // the first, or the last that a relay has taken
	refused string // no offer relies on it until a relay has taken it
	why     *session.Refusal
}

func newBearer(network http.RoundTripper, token string) *bearer {
	b := &bearer{token: token, taken: token}
	b.Dialer = whip.NewDialer(network, func(session.Request) string {
		b.mu.Lock()
		defer b.mu.Unlock()
		return b.token
	})
	b.Viewing = rand.Text()
	return b
}

// checkToken refuses what no header can hold, which would pass for a relay that cannot be reached.
func checkToken(text string) *session.Refusal {
	if err := token.CheckSize(text); err != nil {
		return &session.Refusal{Reason: session.Denied, Detail: err.Error()}
	}
	if strings.ContainsFunc(text, func(r rune) bool { return r <= ' ' || r > '~' }) {
		return &session.Refusal{Reason: session.Denied, Detail: "a token is one word on one line; give only the newest"}
	}
	return nil
}

// renew takes a new token, and shows it to the open sessions.
func (b *bearer) renew(ctx context.Context, token string) *session.Refusal {
	if no := checkToken(token); no != nil {
		return no
	}
	b.mu.Lock()
	why := b.why
	if why == nil || token != b.refused {
		b.token, b.refused, b.why, why = token, "", nil, nil
	}
	b.mu.Unlock()
	taken, no := b.Show(whip.WithToken(ctx, token))
	if taken && no == nil || denied(no) {
		b.note(token, no)
	}
	switch {
	case why == nil || no != nil:
		return no
	case !taken: // nobody has said that it has become good
		return why
	default: // for a session that was offered meanwhile
		return b.Renew(ctx)
	}
}

// note records a relay's word on a token.
func (b *bearer) note(token string, no *session.Refusal) {
	b.mu.Lock()
	defer b.mu.Unlock()
	switch {
	case no == nil && token == b.refused && b.token == b.taken:
		b.token, b.taken, b.refused, b.why = token, token, "", nil
	case no == nil && token == b.token && token != b.taken:
		b.taken, b.refused, b.why = token, "", nil
	case no != nil && token == b.token && token != b.taken:
		b.token, b.refused, b.why = b.taken, token, no // or the next failover would be the last
	}
}

// both returns the token to show, and the one to try if that is denied, which may be the same.
func (b *bearer) both() (first, second string) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.token == b.taken && b.why != nil {
		return b.token, b.refused
	}
	return b.token, b.taken
}

// Signal is a transport.Signal.
func (b *bearer) Signal(ctx context.Context, relay session.Address, request session.Request, offer string) (transport.Answer, *session.Refusal) {
	return withEither(ctx, b, func(ctx context.Context) (transport.Answer, *session.Refusal) {
		return b.Dialer.Signal(ctx, relay, request, offer)
	})
}

// Upgrade is a transport.Upgrade.
func (b *bearer) Upgrade(ctx context.Context, relay session.Address, request session.Request) (transport.WebSocket, *session.Refusal) {
	return withEither(ctx, b, func(ctx context.Context) (transport.WebSocket, *session.Refusal) {
		return b.Dialer.Upgrade(ctx, relay, request)
	})
}

// withEither dials with one token, and if that is denied, with the other.
func withEither[T any](ctx context.Context, b *bearer, dial func(context.Context) (T, *session.Refusal)) (T, *session.Refusal) {
	first, second := b.both()
	answer, no := dial(ctx)
	if no == nil {
		b.note(first, nil)
	}
	if !denied(no) || second == first {
		return answer, no
	}
	answer, again := dial(whip.WithToken(ctx, second))
	if denied(again) {
		return answer, no
	}
	if again == nil {
		b.note(first, no)
		b.note(second, nil)
	}
	return answer, again
}

func denied(no *session.Refusal) bool { return no != nil && no.Reason == session.Denied }
