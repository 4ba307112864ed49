package throttle

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/steadycast/steadycast/internal/protocol/session"
)

func TestALoopThatLagsBesideIdleCoresLeavesHandshakesAWholeOne(t *testing.T) {
	const n, step, cores = 4000, 500 * time.Microsecond, 6
	for used, want := range map[float64]float64{1: 1, 4: 3.0 / rationShare} {
		synctest.Test(t, func(t *testing.T) {
			s := New(cores)
			work(t, s, 0, session.Work{Loop: 0.2, Cores: used}, time.Hour)
			lag(t, s, time.Hour)
			took := slices.Max(storm(s, n, step, 10*time.Millisecond))
			if got := float64(3*n*step) / float64(took); got < 0.9*want || got > 1.1*want {
				t.Errorf("with %v of %d cores in use they had %.2f, want %.2f", used, cores, got, want)
			}
		})
	}
}
