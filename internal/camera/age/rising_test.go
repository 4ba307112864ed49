package age

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/protocol/media"
)

// Nobody vouches for these clocks, and in each case the pictures come when their timestamps say.
func TestADelayThatIsFirstReportedLateIsCounted(t *testing.T) {
	none := drift(0)
	random := rand.New(rand.NewPCG(1, 2))
	for _, tc := range []struct {
		rule string
		// How far the report's two clocks are ahead, and how long it takes to come.
		rtp, wall, transit curve
		least, most        time.Duration
	}{
		{"a delay that comes at once", step(minute, 2*second), none, none, 1900 * ms, 2 * second},
		{"or grows", ramp(minute, 20_000, 0, second), none, none, 800 * ms, second},
		{"or comes after much drift", func(at time.Duration) time.Duration {
			return drift(1000)(at) + step(3*hour, second)(at)
		}, none, none, 900 * ms, 1100 * ms},
		{"drift is none", drift(1200), drift(1200), none, 0, 50 * ms},
		{"nor is drift of the timestamps alone, with jitter", func(at time.Duration) time.Duration {
			return drift(1200)(at) - time.Duration(random.Int64N(int64(2*frame)))
		}, none, none, 0, 50 * ms},
		{"nor a wall clock that is set back", drift(1000), step(hour, -2*second), none, 0, 50 * ms},
		{"nor one that is set forward, and takes the other along", step(minute, 2*second), step(minute, 2*second), none, 0, 0},
		{"nor a report that was held up", drift(1000), none, func(at time.Duration) time.Duration {
			return step(hour, 2*second)(at) - step(hour+minute, 2*second)(at)
		}, 0, 50 * ms},
		{"nor nonsense that by chance is not absurd", func(at time.Duration) time.Duration {
			return step(minute, hour)(at) - step(2*minute, hour-2*second)(at) + step(2*minute+5*second, hour)(at)
		}, none, none, 0, 0},
	} {
		t.Run(tc.rule, func(t *testing.T) {
			const interval = 200 * ms
			var m Meter
			for at := time.Duration(0); at < 3*hour+minute; at += interval {
				now := epoch.Add(at)
				m.Date(now, at, media.SourceDelay{})
				if at%(5*second) == 0 && m.Steady() {
					rtp := tc.rtp(at)
					m.Compare(now.Add(tc.wall(at) - rtp))
					m.Report(now.Add(tc.transit(at) - rtp))
				}
			}
			if got := m.Delay().Reported; got < tc.least || got > tc.most {
				t.Errorf("%v is counted, want %v to %v", got, tc.least, tc.most)
			}
		})
	}
}

// One report is out, as when it and its picture are on either side of a jump in the timestamps.
func TestADelayThatIsReportedOnceIsNotCountedForGood(t *testing.T) {
	var m Meter
	says := during(minute, minute+frame, 250*ms)
	for at := time.Duration(0); at < 10*minute; at += frame {
		now := epoch.Add(at)
		if m.Date(now, at, media.SourceDelay{}); at%(5*second) == 0 && m.Steady() {
			m.Compare(now.Add(-says(at)))
			m.Report(now.Add(-says(at)))
		}
	}
	if got := m.Delay().Reported; got > 0 {
		t.Errorf("%v is still counted", got)
	}
}
