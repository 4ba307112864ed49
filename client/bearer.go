package client

import (
	"context"
	"sync"

	"github.com/steadycast/steadycast/internal/session"
	"github.com/steadycast/steadycast/internal/transport"
	"github.com/steadycast/steadycast/internal/whip"
)

// bearer is a dialer with a client's token. It also keeps a new token that was refused, since
// that may only have come too soon: before its key reached a relay, or before its time began.
type bearer struct {
	*whip.Dialer

	mu      sync.Mutex
	token   string
	refused string // no offer relies on it until a relay has taken it
	why     *session.Refusal
}

func newBearer(network Network, token string) *bearer {
	b := &bearer{token: token}
	b.Dialer = whip.NewDialer(network.HTTP, func(session.Request) string {
		b.mu.Lock()
		defer b.mu.Unlock()
		return b.token
	})
	return b
}

func (b *bearer) spare() (token string, why *session.Refusal) {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.refused, b.why
}

// renew takes a new token, and shows it to the open sessions.
func (b *bearer) renew(ctx context.Context, token string) *session.Refusal {
	if refused, why := b.spare(); why != nil && refused == token {
		if !b.HasSessions() { // nobody can say that it has become good
			return why
		}
		if no := b.Dialer.Renew(whip.WithToken(ctx, token)); no != nil {
			return no
		}
	}
	b.mu.Lock()
	old := b.token
	b.token, b.refused, b.why = token, "", nil
	b.mu.Unlock()
	no := b.Dialer.Renew(ctx)
	b.mu.Lock()
	defer b.mu.Unlock()
	if denied(no) && b.token == token {
		b.token, b.refused, b.why = old, token, no // or the next failover would be the last
	}
	return no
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

// withEither dials with the token, and if that is denied, with the one that was to follow it.
func withEither[T any](ctx context.Context, b *bearer, dial func(context.Context) (T, *session.Refusal)) (T, *session.Refusal) {
	answer, no := dial(ctx)
	spare, why := b.spare()
	if !denied(no) || why == nil {
		return answer, no
	}
	answer, again := dial(whip.WithToken(ctx, spare))
	if denied(again) {
		return answer, no
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	if again == nil && b.refused == spare {
		b.token, b.refused, b.why = spare, "", nil
	}
	return answer, again
}

func denied(no *session.Refusal) bool { return no != nil && no.Reason == session.Denied }
