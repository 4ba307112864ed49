package server

import (
	"context"
	"time"

	"golang.org/x/time/rate"

	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/transport"
	"github.com/steadycast/steadycast/internal/transport/whip"
)

const (
	// HTTP has an offer to itself for httpHeadStart, and until the camera has been missing for meshAfter.
	// By then a plea has moved one that can leave, which also serves those who would be sent to its relay.
	httpHeadStart, meshAfter = 300 * time.Millisecond, 1400 * time.Millisecond
	// So many offers a second are made twice. A peer that is only busy is slow too.
	secondOffers, secondOfferBurst = 20, 100
)

// pullOffers makes the offers for cameras on other relays: by HTTP, and if that gets nowhere, by the direct session.
type pullOffers struct {
	byHTTP, byMesh *whip.Dialer
	allowance      *rate.Limiter
}

func newPullOffers(byHTTP, byMesh *whip.Dialer) *pullOffers {
	return &pullOffers{byHTTP, byMesh, rate.NewLimiter(secondOffers, secondOfferBurst)}
}

type offerOutcome struct {
	answer  transport.Answer
	refusal *session.Refusal
}

func (o offerOutcome) answered() bool {
	return o.refusal == nil || o.refusal.Reason != session.Unreachable
}

// signal is a transport.Signal.
func (p *pullOffers) signal(ctx context.Context, to session.Address, request session.Request, offer string) (transport.Answer, *session.Refusal) {
	race, settle := context.WithCancel(ctx)
	defer settle()
	outcomes := make(chan offerOutcome)
	try := func(by *whip.Dialer) {
		answer, refusal := by.Signal(race, to, request, offer)
		select {
		case outcomes <- offerOutcome{answer, refusal}:
		case <-race.Done():
			if answer.Hangup != nil {
				answer.Hangup(context.WithoutCancel(ctx))
			}
		}
	}
	go try(p.byHTTP)
	second, pending := time.After(max(httpHeadStart, meshAfter-request.Missing)), 1
	var last offerOutcome
	for pending > 0 {
		select {
		case last = <-outcomes:
			if pending--; last.answered() || second != nil && request.Missing < meshAfter {
				return last.answer, last.refusal
			}
		case <-second:
		case <-ctx.Done():
			return transport.Answer{}, &session.Refusal{Reason: session.Unreachable, Detail: ctx.Err().Error()}
		}
		if second != nil && p.allowance.Allow() {
			pending++
			go try(p.byMesh)
		}
		second = nil
	}
	return last.answer, last.refusal
}
