package ingest

import (
	"context"
	"testing"
	"testing/synctest"
	"time"
)

func TestAnSRTCallerWhoStaysOverTheLimitIsHungUpOn(t *testing.T) {
	for mbps, want := range map[float64]error{100: nil, 300: errTooFast} {
		synctest.Test(t, func(t *testing.T) {
			s, began := &Stream{}, time.Now()
			s.life, s.end = context.WithCancelCause(t.Context())
			go s.limitRate(func() uint64 { return 8<<20 + uint64(time.Since(began).Seconds()*mbps*1e6/8) })
			if time.Sleep(10 * time.Second); context.Cause(s.life) != want {
				t.Errorf("at %v Mbps: %v", mbps, context.Cause(s.life))
			}
			s.Close(nil)
			time.Sleep(time.Second)
		})
	}
}
