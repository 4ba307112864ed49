package archive

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptrace"
	"sync/atomic"
	"time"
)

// slowestByte is a byte's time on the thinnest link that is waited for, of 32 kbps.
const slowestByte = 250 * time.Microsecond

// longestWait bounds how long one piece can hold up the rest.
const longestWait = 8 * time.Minute

var (
	errUnanswered = errors.New("the store does not answer")
	// ErrOnItsWay says that the next upload has longer.
	ErrOnItsWay = errors.New("the store has not answered, perhaps since what it was sent is still on its way")
)

// awaitingTransport times the wait for an answer. A body that has been written may still lie in our socket
// or in a proxy, where its progress cannot be seen. So each time that one is given up, the next has twice as long.
type awaitingTransport struct {
	http.RoundTripper
	perByte atomic.Int64 // a time.Duration, which is allowed beyond Patience
}

func (t *awaitingTransport) RoundTrip(r *http.Request) (*http.Response, error) {
	size, perByte := time.Duration(max(1, r.ContentLength)), time.Duration(t.perByte.Load())
	wait := min(Patience+size*perByte, longestWait)
	ctx, cancel := context.WithCancelCause(r.Context())
	awaited, answered := context.WithCancel(ctx)
	defer answered()
	trace := &httptrace.ClientTrace{WroteRequest: func(httptrace.WroteRequestInfo) {
		timer := time.AfterFunc(wait, func() { cancel(errUnanswered) })
		context.AfterFunc(awaited, func() { timer.Stop() })
	}}
	began := time.Now()
	response, err := t.RoundTripper.RoundTrip(r.WithContext(httptrace.WithClientTrace(ctx, trace)))
	switch {
	case err == nil:
		t.perByte.CompareAndSwap(int64(perByte), int64(min(perByte, 2*time.Since(began)/size)))
		return response, nil
	case context.Cause(ctx) != errUnanswered:
		return nil, err
	case min(size*slowestByte, longestWait) <= wait:
		return nil, errUnanswered
	}
	t.perByte.Store(int64(min(slowestByte, (2*wait-Patience)/size+1)))
	return nil, ErrOnItsWay
}
