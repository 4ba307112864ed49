package camera

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestAStopWaitsForARecordingsEncoderWhileItsBacklogShrinks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var left atomic.Int32
		left.Store(100)
		done, givenUp := make(chan struct{}), make(chan struct{})
		go func() {
			defer close(done)
			for ; left.Load() > 10; left.Add(-1) {
				time.Sleep(time.Second)
			}
			<-givenUp // it hangs
		}()
		awaitEncoder(done, func() int { return int(left.Load()) }, func() {
			if close(givenUp); left.Load() > 10 {
				t.Errorf("it is given up with %d pictures left", left.Load())
			}
		})
	})
}
