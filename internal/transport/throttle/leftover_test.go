package throttle

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/steadycast/steadycast/internal/protocol/session"
)

// work has a loop report a load ten times a second, for so long.
func work(t *testing.T, s *Slots, loop int, load session.Work, lasts time.Duration) {
	s.Worked(loop, load)
	go func() {
		for began := time.Now(); time.Since(began) < lasts; s.Worked(loop, load) {
			select {
			case <-time.After(100 * time.Millisecond):
			case <-t.Context().Done():
				return
			}
		}
	}()
}

func TestAStormGetsOnlyTheTimeThatVideoLeaves(t *testing.T) {
	const n, step = 2000, 500 * time.Microsecond
	for _, tc := range []struct {
		rule        string
		cores       int
		loops       []session.Work
		least, most float64 // of a core, at its true cost
	}{
		{"an idle relay holds nothing back", 1, []session.Work{{Loop: 0.2, Cores: 0.2}}, 0.9, 1},
		{"a busy one gives it what is left", 1, []session.Work{{Loop: 0.6, Cores: 0.6}}, 0.28, 0.32},
		{"one that is nearly full but never late a little more than is left", 1, []session.Work{{Loop: 0.8, Cores: 0.8}}, 0.28, 0.32},
		{"a full one enough to end", 1, []session.Work{{Loop: 1, Cores: 1}}, 0.18, 0.22},
		{"all loops count", 4, []session.Work{{Loop: 0.5, Cores: 1.5}, {Loop: 0.5, Cores: 1.5}}, 0.55, 0.67},
		{"spare cores do not help one hot loop", 8, []session.Work{{Loop: 0.8, Cores: 1}}, 0.8, 0.9},
	} {
		synctest.Test(t, func(t *testing.T) {
			s := New(tc.cores)
			for i, load := range tc.loops {
				work(t, s, i, load, time.Hour)
			}
			took := slices.Max(storm(s, n, step, 10*time.Millisecond))
			if share := trueCost * float64(3*n*step) / float64(took); share < tc.least || share > tc.most {
				t.Errorf("%s: it had %.2f of a core", tc.rule, share)
			}
		})
	}
}

func TestALoopThatNoLongerReportsHoldsNothingBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const n, step, lasts = 2000, 500 * time.Microsecond, 2 * time.Second
		s := New(2)
		work(t, s, 0, session.Work{Loop: 1, Cores: 2}, lasts)
		if took := slices.Max(storm(s, n, step, 10*time.Millisecond)); took > lasts+reportLasts+3*n*step {
			t.Errorf("it took %v", took)
		}
	})
}
