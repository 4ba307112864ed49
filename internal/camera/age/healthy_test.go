package age

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/protocol/media"
)

func every(period, lasting, size time.Duration) curve {
	return func(at time.Duration) time.Duration {
		if at < period || at%period >= lasting {
			return 0
		}
		return size
	}
}

// The strictness toward a backlog must not cost a source that is on time its picture.
func TestAHealthySourceDoesNotGoDark(t *testing.T) {
	type curves = []curve
	const start = 1100 * ms
	leavesOutFrames := func(at time.Duration) time.Duration { return drift(200)(at) % frame }
	for _, tc := range []struct {
		rule string
		source
		length, mayLose time.Duration
	}{
		{"with a clock that is 0.2% fast", source{skew: curves{drift(2000)}, delay: curves{jitter(20 * ms)}}, hour, start},
		{"or that keeps time by leaving out a frame", source{skew: curves{leavesOutFrames}, delay: curves{jitter(10 * ms)}}, 3 * hour, start + drift(200)(3*hour)},
		{"or that warms up", source{skew: curves{ramp(10*minute, -100, 0, -hour)}, delay: curves{jitter(20 * ms)}}, 3 * hour, start},
		{"with 29.97 stamped as 30 on a busy link", source{skew: curves{drift(-1000)}, delay: curves{swell(100 * ms)}}, 3 * hour, start},
		{"with one timestamp a second too early", source{skew: curves{every(second, frame, -100*ms)}}, 10 * minute, start + 600*frame},
		{"or too late", source{skew: curves{every(second, frame, 100*ms)}}, 10 * minute, start + 600*frame},
		{"with timestamps that are set back a little, again and again", source{skew: curves{func(at time.Duration) time.Duration { return -at / minute * 200 * ms }}}, hour, start + 60*2*frame},
		{"after a night in which its clock ran slower", source{skew: curves{ramp(5*minute, -100, 0, -hour)}, silent: during(5*minute, 10*hour, 1)}, 10*hour + 10*minute, 2 * start},
		{"even if it was behind when it left", source{skew: curves{ramp(5*minute, -20, 0, -hour)}, delay: curves{during(4*minute, 5*minute, 3*second)}, silent: during(5*minute, 10*hour, 1)}, 10*hour + 10*minute, 2 * start},
		{"once a backlog that crept up has crept away", source{delay: curves{ramp(2*minute, 1000, 0, second), ramp(30*minute, -1000, 0, -second)}}, hour, start},
	} {
		t.Run(tc.rule, func(t *testing.T) {
			t.Parallel()
			if got := tc.film(tc.length); got.tooYoung > 72*ms || got.lost > tc.mayLose {
				t.Errorf("dates were up to %v too young, and %v was lost", got.tooYoung, got.lost)
			}
		})
	}
}

// No picture ever comes soon enough to put right a baseline that a wrong rate has pushed too low.
func TestARateThatWasMislearntAddsNoLastingAge(t *testing.T) {
	ageAtLast := func(delay, noise curve) time.Duration {
		var m Meter
		var arrived time.Duration
		for at := time.Duration(0); at < 25*minute; at += frame {
			arrived = max(arrived, at+delay(at)+noise(at))
			m.Date(epoch.Add(arrived), at, media.SourceDelay{})
		}
		return m.Delay().Backlog
	}
	for _, ppm := range []time.Duration{500, 1000, 2000} {
		if got := ageAtLast(ramp(0, -ppm, 150*ms, 0), jitter(2*ms)); got > 10*ms {
			t.Errorf("having made up 150 ms at %d ppm as it began, it is %v behind", ppm, got)
		}
	}
	for seed := range uint64(100) {
		random, height := rand.New(rand.NewPCG(seed, 9)), time.Duration(0)
		satellites := func(at time.Duration) time.Duration {
			if at%(15*second) == 0 {
				height = time.Duration(random.Int64N(int64(30 * ms)))
			}
			return height
		}
		if got := ageAtLast(satellites, jitter(5*ms)); got > 72*ms {
			t.Errorf("seed %d: on a route that changes by under 30 ms every 15 s, it is %v behind", seed, got)
		}
	}
}

// Each step back would otherwise be a jump, and some later step forward its return.
func TestTimestampsThatJitterByMoreThanAFrameAreNoJumps(t *testing.T) {
	for _, most := range []time.Duration{48 * ms, 65 * ms} {
		var m Meter
		var doubted time.Duration
		noise := jitter(most)
		for at := time.Duration(0); at < 2*hour; at += frame {
			if m.Date(epoch.Add(at), at+noise(at), media.SourceDelay{}); !m.Steady() {
				doubted += frame
			}
		}
		if behind := m.Delay().Backlog; behind > most || doubted > 15*second {
			t.Errorf("with %v of jitter, it was doubted for %v, and ended %v behind", most, doubted, behind)
		}
	}
}
