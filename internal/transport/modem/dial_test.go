package modem

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// opened is a connection that knows its modem.
type opened struct {
	net.Conn
	by *Modem
}

func (opened) Close() error { return nil }

func TestALostSYNPutsNoConnectionOnAMeteredModem(t *testing.T) {
	const freeRoundTrip, meteredRoundTrip, kernelRepeats = 140 * time.Millisecond, 10 * time.Millisecond, time.Second
	for lost, wantMetered := range map[int32]bool{0: false, 1: false, 2: false, 100: true} {
		synctest.Test(t, func(t *testing.T) {
			var sent atomic.Int32
			began := time.Now()
			conn, err := race(t.Context(), Set{{}, {Metered: true}}.attempts(began, false), func(ctx context.Context, a attempt) (net.Conn, error) {
				takes := freeRoundTrip
				if a.by.Metered {
					takes = meteredRoundTrip
				} else if sent.Add(1) <= lost {
					takes += kernelRepeats
				}
				select {
				case <-time.After(takes):
					return opened{by: a.by}, nil
				case <-ctx.Done():
					return nil, ctx.Err()
				}
			})
			if err != nil {
				t.Fatal(err)
			}
			if metered, took := conn.(opened).by.Metered, time.Since(began); metered != wantMetered || took > headStart+meteredRoundTrip {
				t.Errorf("with %d SYNs lost it opened after %v, and metered is %v", lost, took, metered)
			}
		})
	}
}
