package transport

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/protocol/session"
)

// A plain WHIP publisher that repeats no packet is dated by it.
func TestTheHandshakeBoundsTheRoundTrip(t *testing.T) {
	const way = 60 * time.Millisecond
	far := newNAT(t, func(outward bool, _ []byte) bool {
		if outward {
			time.Sleep(way)
		}
		return true
	})
	began := time.Now()
	s := connect(t, startRelay(t), far.config())
	if got := s.atRelay.RoundTrip; got < way*9/10 || got > time.Since(began) {
		t.Errorf("the round trip is given as %v, over a way of %v", got, way)
	}
}

func TestAPublishersRoundTripIsTimedAgainAfterAHandshakeThatWasHeldUp(t *testing.T) {
	t.Parallel()
	const held = 300 * time.Millisecond
	var open atomic.Bool
	nat := newNAT(t, func(outward bool, _ []byte) bool {
		if outward && !open.Load() {
			time.Sleep(held)
		}
		return true
	})
	relay, config := startRelay(t), nat.config()
	config.Signal = relay.signal
	start(t, config).dial(session.Request{Role: session.Publish})
	terms := await(t, relay.opened).Terms
	open.Store(true)
	eventually(t, "it is found to be near", func() bool { return terms.Stopwatch.Quickest() < held/2 })
}
