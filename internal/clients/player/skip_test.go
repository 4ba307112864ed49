package player

import (
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/protocol/media"
)

// A camera of 30 frames a second skips a second, as a source that hitches does, goes on, and then stops for good.
func TestAStopIsMarkedIn250msThoughTheCameraHasLatelySkipped(t *testing.T) {
	for _, since := range []int{3, 6, 10} {
		o := newOnlooker()
		o.show(100, 33*ms, 80*ms)
		o.show(1, time.Second, 80*ms)
		o.show(since, 33*ms, 80*ms)
		if moves := o.motion.until.Sub(o.now); moves > longestGap {
			t.Errorf("%d frames after the skip, a picture that stops stays in colour for %v, until it is %v old", since, moves, moves+80*ms)
		}
	}
}

// Its frames are those of a camera that has dropped to one a second, as some do at dusk, so that one must wait too.
func TestACameraThatSkipsTwiceRunningIsNotLivePastTheDeadline(t *testing.T) {
	o := newOnlooker()
	o.show(100, 33*ms, 80*ms)
	if o.show(2, time.Second, 80*ms); o.oldestLive > media.Deadline {
		t.Errorf("the badge says LIVE until the picture is %v old", o.oldestLive)
	}
}

func TestSkipsDoNotPassForASlowerRate(t *testing.T) {
	for _, tc := range []struct {
		interval         time.Duration
		skips            int
		moving, liveOver time.Duration // at most; and by how much past the deadline
	}{
		{33 * ms, 3, longestGap, 0}, {100 * ms, 3, longestGap, 0}, {33 * ms, 5, 1500 * ms, 0}, {200 * ms, 3, 600 * ms, 200 * ms},
	} {
		o := newOnlooker()
		o.show(100, tc.interval, 80*ms)
		o.show(tc.skips, time.Second, 80*ms)
		if moving := o.motion.until.Sub(o.now); moving > tc.moving || o.oldestLive > media.Deadline+tc.liveOver {
			t.Errorf("with frames %v apart and then %d skips, it moves for %v, and is live until it is %v old", tc.interval, tc.skips, moving, o.oldestLive)
		}
	}
}

func TestACameraThatSlowsDownSoonMovesAgainAndIsLiveIfItsRateAllows(t *testing.T) {
	for _, interval := range []time.Duration{150 * ms, 330 * ms, time.Second} {
		o := newOnlooker()
		o.show(100, 33*ms, 80*ms)
		o.show(4, interval, 80*ms)
		o.stops = 0
		if o.show(3+int(leastHold/interval), interval, 80*ms); o.stops > 0 || o.now.Add(interval) <= o.badge.until != (interval < 200*ms) {
			t.Errorf("%v after its sixth interval of %v it has stopped %d times more, and is live for %v", leastHold, interval, o.stops, o.badge.until.Sub(o.now))
		}
	}
}
