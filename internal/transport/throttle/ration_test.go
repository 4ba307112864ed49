package throttle

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

// lag has video lag for so long.
func lag(t *testing.T, s *Slots, lasts time.Duration) {
	ctx, cancel := context.WithTimeout(t.Context(), lasts)
	t.Cleanup(cancel)
	s.Lagged(lagging)
	go func() {
		for {
			select {
			case <-time.After(lagging):
				s.Lagged(lagging)
			case <-ctx.Done():
				return
			}
		}
	}()
}

func TestWhileVideoLagsAStormGetsOnlyItsRationButEnds(t *testing.T) {
	for _, cores := range []int{2, 8} {
		synctest.Test(t, func(t *testing.T) {
			const n, step = 2000, 500 * time.Microsecond
			s := New(cores)
			lag(t, s, time.Hour)
			took := slices.Max(storm(s, n, step, 10*time.Millisecond))
			if share := float64(3*n*step) / float64(took) / float64(cores); share > 0.04 || share < 0.03 {
				t.Errorf("it had %.3f of %d cores", share, cores)
			}
		})
	}
}

func TestAFewJoinsDoNotWaitThoughVideoLags(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		calm := slices.Max(storm(New(2), 100, 500*time.Microsecond, 10*time.Millisecond))
		s := New(2)
		lag(t, s, time.Hour)
		if took := slices.Max(storm(s, 100, 500*time.Microsecond, 10*time.Millisecond)); took > calm+10*time.Millisecond {
			t.Errorf("they took %v, for %v without the lag", took, calm)
		}
	})
}

func TestAStormHasHalfTheCoresAgainOnceVideoIsOnTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const n, step, lasts = 2000, 500 * time.Microsecond, 2 * time.Second
		s := New(2)
		lag(t, s, lasts)
		if took := slices.Max(storm(s, n, step, 10*time.Millisecond)); took > lasts+rationedFor+3*n*step {
			t.Errorf("it took %v", took)
		}
	})
}

func TestOffersShareTheRationAndOneThatIsGivenUpSpendsNone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := New(2)
		lag(t, s, time.Hour)
		began := time.Now()
		s.Pass(t.Context(), began, rationBurst+time.Second/rationShare)
		brief, cancel := context.WithTimeout(t.Context(), time.Second/2)
		defer cancel()
		if s.Pass(brief, began, time.Minute) {
			t.Fatal("an offer passed though the ration was spent")
		}
		if !s.Pass(t.Context(), began, 0) || time.Since(began) != time.Second {
			t.Errorf("the next passed after %v, not 1s", time.Since(began))
		}
	})
}

func TestClientsThatHaveLeftUseUpNoneOfTheRation(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const n, waking = 2000, time.Millisecond
		s, began := New(2), time.Now()
		lag(t, s, time.Hour)
		for range n {
			h := s.Begin(time.Now())
			h.Step()
			time.Sleep(waking)
			h.Forgo()
			h.End()
		}
		if took := time.Since(began); took != n*waking {
			t.Errorf("they took %v", took)
		}
	})
}
