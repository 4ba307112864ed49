package client

import (
	"context"
	"crypto/rand"
	"net/http"
	"slices"
	"strings"
	"sync"

	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/protocol/token"
	"github.com/steadycast/steadycast/internal/transport"
	"github.com/steadycast/steadycast/internal/transport/whip"
)

// bearer is a dialer with a client's token. A new token may be bad, or may only have come too soon: before
// its key reached a relay, or before its time began. So each is kept until a relay has taken a later one.
type bearer struct {
	*whip.Dialer

	mu     sync.Mutex
	tokens []given // oldest first, from the last that a relay has taken
}

type given struct {
	text    string
	refused *session.Refusal // no offer relies on it until a relay has taken it
}

// mostTokens bounds those that wait for a relay's word, and so the tries of one offer.
const mostTokens = 8

func newBearer(network http.RoundTripper, token string) *bearer {
	b := &bearer{tokens: []given{{text: token}}}
	b.Dialer = whip.NewDialer(network, func(session.Request) string { return b.token() })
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
	why := b.give(token)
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

// give makes a token the newest, and returns why it was refused, if it has been.
func (b *bearer) give(token string) *session.Refusal {
	b.mu.Lock()
	defer b.mu.Unlock()
	newest := given{text: token}
	if i := b.find(token); i >= 0 {
		newest = b.tokens[i]
		b.tokens = slices.Delete(b.tokens, i, i+1)
	} else if len(b.tokens) == mostTokens {
		i = 1 + max(0, slices.IndexFunc(b.tokens[1:], func(g given) bool { return g.refused != nil }))
		b.tokens = slices.Delete(b.tokens, i, i+1)
	}
	b.tokens = append(b.tokens, newest)
	return newest.refused
}

func (b *bearer) find(token string) int {
	return slices.IndexFunc(b.tokens, func(g given) bool { return g.text == token })
}

// note records a relay's word on a token.
func (b *bearer) note(token string, no *session.Refusal) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if i := b.find(token); i > 0 {
		if b.tokens[i].refused = no; no == nil {
			b.tokens = b.tokens[i:]
		}
	}
}

// inOrder returns the tokens as they are to be tried: from the newest, but with those last that have been refused.
func (b *bearer) inOrder() []string {
	b.mu.Lock()
	defer b.mu.Unlock()
	var hopeful, refused []string
	for _, g := range slices.Backward(b.tokens) {
		if g.refused == nil {
			hopeful = append(hopeful, g.text)
		} else {
			refused = append(refused, g.text)
		}
	}
	return append(hopeful, refused...)
}

// token returns the one that offers show.
func (b *bearer) token() string { return b.inOrder()[0] }

// Signal is a transport.Signal.
func (b *bearer) Signal(ctx context.Context, relay session.Address, request session.Request, offer string) (transport.Answer, *session.Refusal) {
	return withAny(ctx, b, func(ctx context.Context) (transport.Answer, *session.Refusal) {
		return b.Dialer.Signal(ctx, relay, request, offer)
	})
}

// Upgrade is a transport.Upgrade.
func (b *bearer) Upgrade(ctx context.Context, relay session.Address, request session.Request) (transport.WebSocket, *session.Refusal) {
	return withAny(ctx, b, func(ctx context.Context) (transport.WebSocket, *session.Refusal) {
		return b.Dialer.Upgrade(ctx, relay, request)
	})
}

// withAny dials with each token in turn, until one is not denied.
func withAny[T any](ctx context.Context, b *bearer, dial func(context.Context) (T, *session.Refusal)) (answer T, no *session.Refusal) {
	tokens := b.inOrder()
	var refusals []*session.Refusal
	for i, token := range tokens {
		if i > 0 { // the first is the Dialer's own, so that a renewal meanwhile reaches the session
			ctx = whip.WithToken(ctx, token)
		}
		answer, no = dial(ctx)
		if refusals = append(refusals, no); no == nil {
			for j, word := range refusals {
				b.note(tokens[j], word)
			}
		}
		if !denied(no) {
			return answer, no
		}
	}
	return answer, refusals[0]
}

func denied(no *session.Refusal) bool { return no != nil && no.Reason == session.Denied }
