package age

import (
	"math/rand/v2"
	"testing"
	"time"
)

func TestNothingWearsABacklogAway(t *testing.T) {
	type curves = []curve
	behind := step(2*minute, 800*ms)
	for _, tc := range []struct {
		rule string
		source
		length time.Duration
	}{
		{"not timestamps that run ahead for a frame", source{delay: curves{behind}, skew: curves{every(3*minute, frame, 700*ms)}}, hour},
		{"nor that go back for a second", source{delay: curves{behind}, skew: curves{every(10*second, second, -300*ms)}}, hour},
		{"nor a step back just as it forms", source{delay: curves{behind}, skew: curves{step(2*minute, -100*ms)}}, 10 * minute},
		{"nor a clock that is 0.2% fast", source{delay: curves{behind}, skew: curves{drift(2000)}}, hour},
		{"nor a night away", source{delay: curves{behind}, silent: during(3*minute, 10*hour, 1)}, 10*hour + 10*minute},
		{"nor time, once it has stopped creeping", source{delay: curves{ramp(2*minute, 600, 0, 600*ms), jitter(20 * ms)}}, 4 * hour},
		{"nor time, on a busy link", source{delay: curves{ramp(20*minute, 1000, 0, 600*ms), swell(100 * ms)}}, 4 * hour},
	} {
		t.Run(tc.rule, func(t *testing.T) {
			t.Parallel()
			if got := tc.film(tc.length); got.tooYoung > 72*ms {
				t.Errorf("a picture that passed for fresh was %v older than its date", got.tooYoung)
			}
		})
	}
}

// Each picture is the quickest yet, so none shows how old it is.
func TestABacklogThatDrainsSlowlyIsNotShown(t *testing.T) {
	for _, tc := range []struct {
		ppm, jitter, mayShow time.Duration
	}{{20_000, 1, 0}, {4000, 1, 0}, {20_000, 10 * ms, 3 * second}} {
		var m Meter
		var shown time.Duration
		backlog, noise := ramp(0, -tc.ppm, 2*second, 0), jitter(tc.jitter)
		for at := time.Duration(0); backlog(at) > 400*ms; at += frame {
			if showing(&m, at+backlog(at)+noise(at), at) {
				shown += frame
			}
		}
		if shown > tc.mayShow {
			t.Errorf("%v of a backlog that drained by %d ppm, with %v of jitter, was shown", shown, tc.ppm, tc.jitter)
		}
	}
}

// It gains 20 ms in the second of its proof. A healthy source's jitter may be as much, but has no trend.
func TestABacklogThatDrainsSlowlyOnANoisyLinkIsNotShown(t *testing.T) {
	var m Meter
	var shown time.Duration
	backlog, noise := ramp(0, -20_000, 2*second, 0), jitter(10*ms)
	for at := time.Duration(0); backlog(at) > 400*ms; at += frame {
		if showing(&m, at+backlog(at)+noise(at), at) {
			shown += frame
		}
	}
	if shown > 0 {
		t.Errorf("%v of a backlog was shown", shown)
	}
}

func TestATrendTellsADrainFromJitter(t *testing.T) {
	for _, tc := range []struct {
		rule         string
		ppm, jitter  time.Duration
		keyframes    curve         // and the queue that each leaves
		shownBy, not time.Duration // when it is first shown
	}{
		{"a backlog that drains by 2%", -20_000, 10 * ms, drift(0), hour, 20 * second},
		{"or by 1% on a quieter link", -10_000, 2 * ms, drift(0), hour, 20 * second},
		{"a source that is on time", 0, 30 * ms, drift(0), 1200 * ms, 0},
		{"with a fast clock", -2000, 10 * ms, drift(0), 1200 * ms, 0},
		{"or 29.97 stamped as 30", 1000, 10 * ms, drift(0), 1200 * ms, 0},
		{"or a queue that drains after each keyframe", 0, 5 * ms, func(at time.Duration) time.Duration {
			return max(0, 25*ms-at%(2*second)/40)
		}, 4 * second, 0},
	} {
		for seed := range uint64(50) {
			var m Meter
			random, first := rand.New(rand.NewPCG(seed, 1)), hour
			for at := time.Duration(0); at < 20*second && first == hour; at += frame {
				if showing(&m, at+drift(tc.ppm)(at)+tc.keyframes(at)+time.Duration(random.Int64N(int64(tc.jitter))), at) {
					first = at
				}
			}
			if first > tc.shownBy || first < tc.not {
				t.Errorf("%s, seed %d: it was first shown at %v", tc.rule, seed, first)
			}
		}
	}
}

// Any one second of it keeps pace, as far as its jitter lets anybody see.
func TestAGentleDrainOnANoisyLinkIsFoundOut(t *testing.T) {
	for _, most := range []time.Duration{2 * ms, 10 * ms, 30 * ms, 80 * ms} {
		var m Meter
		var arrived, lastShown time.Duration
		backlog, noise := ramp(0, -4000, 2*second, 0), jitter(most)
		for at := time.Duration(0); at < 10*minute; at += frame {
			arrived = max(arrived, at+backlog(at)+noise(at))
			if showing(&m, arrived, at) && backlog(at) > 400*ms {
				lastShown = at
			}
		}
		if lastShown > 31*second || !m.Steady() {
			t.Errorf("with %v of jitter, it was last shown late at %v; steady once it had caught up: %v", most, lastShown, m.Steady())
		}
	}
}
