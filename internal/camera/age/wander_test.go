package age

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/testkit"
)

// wander is a queue that moves by up to 10 ms each second, and so may not be empty for minutes.
func wander(seed uint64, most time.Duration) curve {
	random, height := rand.New(rand.NewPCG(seed, 6)), time.Duration(0)
	return func(at time.Duration) time.Duration {
		if at%second == 0 {
			height = min(max(height+time.Duration(random.Int64N(int64(20*ms)))-10*ms, 0), most)
		}
		return height
	}
}

// The backlog forms before the clock's rate is learnt, and the queue can make it look like part of a slope.
func TestABacklogBehindAQueueThatWandersIsNotTakenForDrift(t *testing.T) {
	if testkit.KnownBug(t, `older than its date`) {
		return
	}
	for seed := range uint64(20) {
		if got := (source{delay: []curve{wander(seed, 100*ms), step(5*minute, 200*ms)}}).film(hour); got.tooYoung > 72*ms {
			t.Errorf("seed %d: a picture that passed for fresh was %v older than its date", seed, got.tooYoung)
		}
	}
}

// It sends just what a source does whose backlog creeps up.
func TestAClockThatNTPSlewsCostsNoPicture(t *testing.T) {
	if testkit.KnownBug(t, `of pictures that were on time was lost`) {
		return
	}
	if got := (source{skew: []curve{ramp(10*minute, -500, 0, -600*ms)}}).film(hour); got.lost > 2*second {
		t.Errorf("%v of pictures that were on time was lost", got.lost)
	}
}
