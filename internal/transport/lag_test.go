package transport

import (
	"context"
	"net/http/httptrace"
	"sync/atomic"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/session"
)

// A busy machine can only make the steps longer and the repeats fewer.
func TestAHandshakeBehindAQueueIsNotRepeatedIntoIt(t *testing.T) {
	t.Parallel()
	const queue = 500 * time.Millisecond
	var sent atomic.Int32
	relay := startRelay(t)
	config := newNAT(t, func(bool, []byte) bool { sent.Add(1); return false }).config()
	config.Signal = func(ctx context.Context, to session.Address, request session.Request, offer string) (Answer, *session.Refusal) {
		time.Sleep(queue)
		httptrace.ContextClientTrace(ctx).ConnectDone("tcp", "", nil)
		time.Sleep(queue)
		return relay.signal(ctx, to, request, offer)
	}
	answered := time.Now().Add(2 * queue) // at the earliest
	start(t, config).dial(session.Request{Role: session.Watch})
	eventually(t, "the first check", func() bool { return sent.Load() > 0 })
	time.Sleep(queue * 8 / 10)
	// Two checks and a hello, and one of each for every round trip since.
	if n, took := sent.Load(), time.Since(answered); n > 5+2*int32(took/queue) {
		t.Errorf("%d packets in %v, behind a queue of %v", n, took, queue)
	}
}

func TestGapsInVideoAreCheckedOnceARoundTripBehindAQueue(t *testing.T) {
	const checked, queue = units.Instant(time.Hour), 400 * time.Millisecond
	c := &caller{checked: checked, video: checked + 1, lag: session.Lag{Best: new(30 * time.Millisecond)}}
	p := &peer{caller: c, state: open}
	for _, want := range []time.Duration{videoGap + 1, queue} {
		if c.lag.Add(queue); c.due(p).Sub(checked) != want {
			t.Errorf("the next check is due after %v, want %v", c.due(p).Sub(checked), want)
		}
	}
}
