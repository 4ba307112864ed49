package whip

import (
	"context"
	"net/http/httptrace"
	"sync/atomic"
	"time"
)

// answerTime is as long as an answer takes to any viewer that is near enough to have a picture. It is
// waited for, since a relay seats a viewer as it answers, and only the answer says how to hang up.
const answerTime = 500 * time.Millisecond

// lingering returns a context that ends with ctx, but not within grace of when its request was written.
func lingering(ctx context.Context, grace time.Duration) (_ context.Context, done func()) {
	longer, cancel := context.WithCancel(context.WithoutCancel(ctx))
	var written atomic.Pointer[time.Time]
	stop := context.AfterFunc(ctx, func() {
		if at := written.Load(); at != nil {
			time.AfterFunc(time.Until(at.Add(grace)), cancel)
		} else {
			cancel()
		}
	})
	trace := &httptrace.ClientTrace{WroteHeaders: func() { written.Store(new(time.Now())) }}
	return httptrace.WithClientTrace(longer, trace), func() { stop(); cancel() }
}
