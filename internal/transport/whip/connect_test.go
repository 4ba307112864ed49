package whip

import (
	"context"
	"errors"
	"net"
	"net/http"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/steadycast/steadycast/internal/protocol/session"
)

// countedConn knows how many like it are open.
type countedConn struct {
	net.Conn
	open *atomic.Int32
}

func (c countedConn) Close() error {
	c.open.Add(-1)
	return nil
}

func TestALostSYNIsNotWaitedFor(t *testing.T) {
	const roundTrip = 70 * time.Millisecond
	for _, tc := range []struct {
		rule     string
		lost     int32
		answer   error
		want     error
		took     time.Duration
		attempts int32
	}{
		{"a prompt answer needs no spare", 0, nil, nil, roundTrip, 1},
		{"each further loss costs one interval", 3, nil, nil, FirstSpare + 2*SpareEvery + roundTrip, 5},
		{"a refusal is an answer", 1, syscall.ECONNREFUSED, syscall.ECONNREFUSED, FirstSpare + roundTrip, 3},
		{"silence draws only so many", 1000, nil, context.DeadlineExceeded, patience, 1 + Spares},
	} {
		synctest.Test(t, func(t *testing.T) {
			var attempts, open atomic.Int32
			began := time.Now()
			conn, err := Eagerly(func(ctx context.Context, _, _ string) (net.Conn, error) {
				if attempts.Add(1) <= tc.lost {
					<-ctx.Done()
					return nil, ctx.Err()
				}
				if time.Sleep(roundTrip); tc.answer != nil { // too far on to be called off
					return nil, tc.answer
				}
				open.Add(1)
				return countedConn{open: &open}, nil
			})(context.WithValue(t.Context(), joining{}, true), "tcp", "relay")
			if took := time.Since(began); !errors.Is(err, tc.want) || took != tc.took || attempts.Load() != tc.attempts {
				t.Errorf("%s: got %v after %v and %d attempts, want %v after %v and %d", tc.rule, err, took, attempts.Load(), tc.want, tc.took, tc.attempts)
			}
			if err == nil {
				conn.Close()
			}
			if time.Sleep(roundTrip); open.Load() != 0 {
				t.Errorf("%s: %d connections that lost are still open", tc.rule, open.Load())
			}
		})
	}
}

func TestOnlyAJoinSendsSpareSYNs(t *testing.T) {
	for request, want := range map[session.Request]int32{{}: 1 + Spares, {Insist: true}: 1 + Spares, {Purpose: session.Standby}: 1, {Purpose: session.Failover}: 1} {
		synctest.Test(t, func(t *testing.T) {
			var attempts atomic.Int32
			unanswered := Eagerly(func(context.Context, string, string) (net.Conn, error) {
				attempts.Add(1)
				time.Sleep(2 * time.Second)
				return nil, syscall.ETIMEDOUT
			})
			d := NewDialer(&http.Transport{DialContext: unanswered}, func(session.Request) string { return "" })
			d.Signal(t.Context(), "http://relay", request, "offer")
			if time.Sleep(patience); attempts.Load() != want {
				t.Errorf("%+v: %d attempts, want %d", request, attempts.Load(), want)
			}
		})
	}
}
