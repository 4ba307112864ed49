package throttle

import (
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// storm runs so many handshakes of three steps, which all come at once, and returns when each ended.
func storm(s *Slots, n int, step, roundTrip time.Duration) []time.Duration {
	began, ended := time.Now(), make([]time.Duration, n)
	var all sync.WaitGroup
	for i := range n {
		all.Go(func() {
			h := s.Begin(began.Add(time.Duration(i)))
			defer h.End()
			for range 3 {
				h.Step()
				time.Sleep(step)
				h.Yield()
				time.Sleep(roundTrip)
			}
			ended[i] = time.Since(began)
		})
		synctest.Wait()
	}
	all.Wait()
	return ended
}

func TestAStormGetsHalfTheCoresAndIsServedInOrder(t *testing.T) {
	for _, cores := range []int{1, 2, 8} {
		synctest.Test(t, func(t *testing.T) {
			const n, step, roundTrip = 2000, 500 * time.Microsecond, 10 * time.Millisecond
			ended := storm(New(cores), n, step, roundTrip)
			if share := float64(3*n*step) / float64(slices.Max(ended)) / float64(cores); share > 0.5 || share < 0.45 {
				t.Errorf("it had %.2f of %d cores", share, cores)
			}
			for i, at := range ended {
				if due := time.Duration(i)*3*step*2/time.Duration(cores) + 6*roundTrip; at > due {
					t.Fatalf("on %d cores number %d ended at %v, and those before it account for %v", cores, i, at, due)
				}
			}
		})
	}
}

func TestAHandshakeThatEndsHoldsNothingAndWaitsNoMore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) { // which fails if any goroutine is left waiting
		s := New(2)
		running, waiting, next := s.Begin(time.Now()), s.Begin(time.Now()), s.Begin(time.Now())
		running.Step()
		go waiting.Step()
		go next.Step()
		synctest.Wait()
		waiting.End()
		waiting.Step()
		running.End()
		running.End()
		synctest.Wait()
		if next.Yield(); s.free != 1 || len(s.waiting) != 0 {
			t.Errorf("%d slots are free, and %d handshakes wait", s.free, len(s.waiting))
		}
	})
}
