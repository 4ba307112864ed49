package archive

import (
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"time"

	"github.com/minio/minio-go/v7"
)

// Patience is how long a store may make no progress.
const Patience = 15 * time.Second

var errStalled = errors.New("the store has fallen silent in the middle of an answer")

// watchedTransport times each read of an answer's body, which http.Transport does not.
type watchedTransport struct{ http.RoundTripper }

func (t watchedTransport) RoundTrip(r *http.Request) (*http.Response, error) {
	ctx, cancel := context.WithCancelCause(r.Context())
	response, err := t.RoundTripper.RoundTrip(r.WithContext(ctx))
	if err != nil {
		cancel(err)
		return nil, err
	}
	response.Body = watchedBody{response.Body, Patience, func() { cancel(errStalled) }}
	return response, nil
}

// watchedBody ends its request if a read takes too long.
type watchedBody struct {
	io.ReadCloser
	patience time.Duration
	end      func()
}

func (b watchedBody) Read(into []byte) (int, error) {
	defer time.AfterFunc(b.patience, b.end).Stop()
	return b.ReadCloser.Read(into)
}

func (b watchedBody) Close() error {
	defer b.end()
	return b.ReadCloser.Close()
}

// watchedConn times each write.
type watchedConn struct{ net.Conn }

func (c watchedConn) Write(data []byte) (int, error) {
	if err := c.SetWriteDeadline(time.Now().Add(Patience)); err != nil {
		return 0, err
	}
	return c.Conn.Write(data)
}

type withoutRetries struct{}

// WithoutRetries returns a context in which no request to a store is repeated, for a caller that counts its failures.
func WithoutRetries(ctx context.Context) context.Context {
	return context.WithValue(ctx, withoutRetries{}, true)
}

// retries counts the failures of one request.
type retries struct{ failures, stalls int }

// again waits a little and returns true, if an error may pass. A store that
// cannot be reached at all is not asked again, so that the caller hears of it soon.
func (r *retries) again(ctx context.Context, err error) bool {
	const most, firstWait = 4, 100 * time.Millisecond
	if errors.Is(err, errStalled) {
		r.stalls++
	}
	if r.failures++; r.failures > most || r.stalls > 1 || !isTemporary(err) || ctx.Value(withoutRetries{}) != nil {
		return false
	}
	select {
	case <-time.After(firstWait << (r.failures - 1)):
		return true
	case <-ctx.Done():
		return false
	}
}

func isTemporary(err error) bool {
	if answer, ok := errors.AsType[minio.ErrorResponse](err); ok {
		status := answer.StatusCode
		return status >= http.StatusInternalServerError && status != http.StatusNotImplemented ||
			status == http.StatusTooManyRequests || status == http.StatusRequestTimeout || answer.Code == "RequestTimeout"
	}
	if broken, ok := errors.AsType[*net.OpError](err); ok {
		return broken.Op != "dial" && !broken.Timeout()
	}
	return errors.Is(err, errStalled) || errors.Is(err, errNotTheStore) || errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF)
}

// retry repeats a request while it fails for a reason that may pass.
func retry[T any](ctx context.Context, request func() (T, error)) (T, error) {
	for r := new(retries); ; {
		if answer, err := request(); err == nil || !r.again(ctx, err) {
			return answer, err
		}
	}
}
