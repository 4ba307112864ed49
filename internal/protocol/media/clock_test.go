package media_test

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/media"
)

const (
	ms    = time.Millisecond
	start = units.Instant(time.Hour)
	// nearWrap is a few seconds before timestamps go back to zero.
	nearWrap = media.Timestamp(math.MaxUint32 - 300_000)
)

func TestTimestampsCompareAcrossTheWrap(t *testing.T) {
	for _, d := range []time.Duration{10 * time.Second, -10 * time.Second, 6 * time.Hour} {
		if got := nearWrap.Add(d).Sub(nearWrap); got != d {
			t.Errorf("a timestamp %v later seems %v later", d, got)
		}
	}
}

func TestTheBoundIsNeverUnderTheCamerasClock(t *testing.T) {
	for _, tc := range []struct {
		rule            string
		driftPPM        float64
		slowest         time.Duration // that a question takes to reach the camera
		askEvery, lasts time.Duration
		loosest         time.Duration
	}{
		{"an instant answer leaves no doubt", 0, 1, 250 * ms, time.Minute, ms},
		{"a fast camera", 500, ms, 250 * ms, 10 * time.Minute, 2 * ms},
		{"a slow camera", -500, ms, 250 * ms, 10 * time.Minute, 2 * ms},
		{"the quickest question counts, not the latest", 100, 200 * ms, 250 * ms, 10 * time.Minute, 60 * ms},
		{"rare questions, for longer than timestamps last", 500, 20 * ms, 10 * time.Minute, 30 * time.Hour, 100 * ms},
	} {
		camera := func(now units.Instant) media.Timestamp {
			return nearWrap + media.Timestamp(int64(now.Sub(start).Seconds()*(1+tc.driftPPM/1e6)*90_000))
		}
		var clock media.Clock
		random := rand.New(rand.NewPCG(1, 1))
		for asked := start; asked < start.Add(tc.lasts); asked = asked.Add(tc.askEvery) {
			clock.Learn(asked, camera(asked.Add(time.Duration(random.Int64N(int64(tc.slowest))))))
			now := asked.Add(time.Duration(random.Int64N(int64(tc.askEvery))))
			over := clock.Latest(now).Sub(camera(now))
			if settled := asked.Sub(start) > 10*time.Second; over < 0 || settled && over > tc.loosest {
				t.Fatalf("%s: after %v the bound is %v over the truth, want 0 to %v", tc.rule, now.Sub(start), over, tc.loosest)
			}
			// A camera whose clock is slow gains 0.2 ms over the deadline.
			captured := now.Add(-media.Deadline)
			if early := captured.Sub(clock.Captured(now, camera(captured))); early < -ms/4 {
				t.Fatalf("%s: a frame was dated %v after its capture", tc.rule, -early)
			}
		}
	}
}

func TestABoundTooOldToCompareIsReplaced(t *testing.T) {
	var clock media.Clock
	clock.Learn(start, 0)
	const silence = 12 * time.Hour
	now, reading := start.Add(silence), media.Timestamp(0).Add(silence+time.Hour)
	if clock.Learn(now, reading); clock.Latest(now).Sub(reading).Abs() > ms {
		t.Errorf("the bound is %v from the new reading", clock.Latest(now).Sub(reading))
	}
}
