package age

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/protocol/media"
)

func TestAReportedDelayIsCountedForAsLongAsItLasts(t *testing.T) {
	const interval = 200 * ms
	none := drift(0)
	for _, tc := range []struct {
		rule string
		// The true delay; how far the report's two clocks are ahead beyond that; and how long it takes to come.
		delay, rtp, wall, transit curve
		ends                      time.Duration // what is counted at last
	}{
		{"one that ends is given back", during(minute, 2*minute, second), none, none, none, 0},
		{"as is one that was there at first", during(0, 2*minute, second), none, none, none, 0},
		{"or only a part of it", step(0, 200*ms).plus(during(minute, 2*minute, second)), none, none, none, 200 * ms},
		{"an odd report in the first seconds is forgotten", none, during(10*second, 11*second, 300*ms), none, none, 0},
		{"odd reports wear no true delay away", step(minute, 250*ms), every(2*minute, second, 300*ms), none, none, 250 * ms},
		{"nor do reports that are held up", step(minute, second), none, none, step(2*minute, second), second},
		{"nor a wall clock that is set forward", step(minute, second), none, step(2*minute, second), none, second},
		{"nor drift", step(minute, second), ramp(minute, -1200, 0, -hour), none, none, second},
		{"nor two reports that say too little", step(minute, second), every(2*minute, 6*second, -second), none, none, second},
		{"nor a spell of nonsense", step(minute, second), during(2*minute, 4*minute, -hour), none, none, second},
		{"nor nonsense that is followed by sense", step(0, second), during(10*second, 11*second, hour), none, none, second},
	} {
		t.Run(tc.rule, func(t *testing.T) {
			for seed := range uint64(20) {
				var m Meter
				random := rand.New(rand.NewPCG(seed, 2))
				for at := time.Duration(0); at < 21*minute; at += interval {
					now := epoch.Add(at)
					if m.Date(now, at, media.SourceDelay{}); at%(5*second) != 0 || !m.Steady() {
						continue
					}
					ahead := tc.delay(at) + tc.rtp(at) - time.Duration(random.Int64N(int64(frame)))
					m.Compare(now.Add(tc.wall(at) - ahead))
					m.Report(now.Add(tc.transit(at) - ahead))
					if got := m.Delay().Reported; got < tc.delay(at)-reportJitter {
						t.Fatalf("seed %d: at %v, %v of %v is counted", seed, at, got, tc.delay(at))
					}
				}
				if got := m.Delay().Reported; got > tc.ends+frame {
					t.Fatalf("seed %d: %v is still counted, want %v", seed, got, tc.ends)
				}
			}
		})
	}
}
