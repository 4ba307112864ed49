package whip

import (
	"context"
	"net/http/httptrace"
	"sync/atomic"
	"time"
)

// answerTime is as long as an answer takes to any viewer that is near enough to have a picture.
const answerTime = 500 * time.Millisecond

// lingering returns a context that ends with ctx, but not while the answer to a request that has just been
// written may be on its way. A relay seats a viewer as it answers, and only the answer says how to hang up.
func lingering(ctx context.Context) (_ context.Context, done func()) {
	longer, cancel := context.WithCancel(context.WithoutCancel(ctx))
	var written atomic.Pointer[time.Time]
	stop := context.AfterFunc(ctx, func() {
		if at := written.Load(); at != nil {
			time.AfterFunc(time.Until(at.Add(answerTime)), cancel)
		} else {
			cancel()
		}
	})
	trace := &httptrace.ClientTrace{WroteHeaders: func() { written.Store(new(time.Now())) }}
	return httptrace.WithClientTrace(longer, trace), func() { stop(); cancel() }
}
