package whip

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"time"

	"github.com/steadycast/steadycast/internal/protocol/revocation"
)

// ErrNoRelay is returned for an answer that no relay would give.
var ErrNoRelay = errors.New("what answered was no relay")

// Call sends JSON, unless body is nil, and reads the JSON that answers it. The request must be safe to repeat.
// The status is zero if nothing answered.
func (d *Dialer) Call(ctx context.Context, method, target, token string, body, into any) (status int, err error) {
	return d.CallUntilSilent(ctx, time.Hour, method, target, token, body, into)
}

// slowestByte allows for a request's body, whose progress the kernel hides. It is 64 kbps.
const slowestByte = time.Second / 8000

// CallUntilSilent is Call for an answer of any length. It gives up once nothing has come for so long.
func (d *Dialer) CallUntilSilent(ctx context.Context, silence time.Duration, method, target, token string, body, into any) (status int, err error) {
	var text []byte
	if body != nil {
		if text, err = json.Marshal(body); err != nil {
			return 0, err
		}
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	giveUp := time.AfterFunc(silence+time.Duration(len(text))*slowestByte, func() { cancel(context.DeadlineExceeded) })
	defer giveUp.Stop()
	header := http.Header{"Content-Type": {"application/json"}, "Idempotency-Key": nil}
	response, err := d.Transfer(ctx, method, target, token, header, bytes.NewReader(text), len(text))
	if err != nil {
		return 0, err
	}
	defer response.Body.Close()
	if status = response.StatusCode; status != http.StatusOK {
		if problem, ok := ProblemOf(response); ok {
			return status, errors.New(problem.Error)
		}
		return status, fmt.Errorf("%w, and said %s", ErrNoRelay, response.Status)
	}
	moving := Paced(response.Body, func(ready int) (int, error) {
		giveUp.Reset(silence)
		return ready, nil
	})
	if text, err = io.ReadAll(io.LimitReader(moving, revocation.MaxJSON)); err == nil && json.Unmarshal(text, into) != nil {
		err = ErrNoRelay
	}
	return status, err
}
