package age

import (
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/protocol/media"
)

// flight dates a picture every frame, and keeps the oldest that passed for fresh.
type flight struct {
	Meter
	oldest, given time.Duration
}

func (f *flight) picture(taken, arrived, stamp time.Duration) {
	dated, ok := f.Date(epoch.Add(arrived), stamp, media.SourceDelay{})
	if given := epoch.Add(arrived).Sub(dated); ok && !f.Delay().Late() && given < media.Deadline && arrived-taken > f.oldest {
		f.oldest, f.given = arrived-taken, given
	}
}

func (f *flight) judge(t *testing.T) {
	t.Helper()
	if f.oldest > media.Deadline {
		t.Errorf("a picture %v old was dated %v old", f.oldest, f.given)
	}
}

// The source is seen on time and then 2 s behind. Its timestamps run on one clock throughout.
func TestABacklogOutlivesAnyConnectionOnTheSameClock(t *testing.T) {
	const behind, wrap = 2 * second, (1 << 32) * second / 90_000
	for _, tc := range []struct {
		rule         string
		origin       time.Duration
		away, cached time.Duration
	}{
		{"as when the timestamps simply carry on", 0, second, 0},
		{"also if RTP's 32 bits wrapped during the old one", wrap - 10*second, second, 0},
		{"also if the new one starts with a cached keyframe", 0, 200 * ms, second},
		{"also if it takes over a minute to connect again", 0, 61 * second, 0},
	} {
		t.Run(tc.rule, func(t *testing.T) {
			var f flight
			for at := time.Duration(0); at < 30*second; at += frame {
				f.picture(at, at+step(20*second, behind)(at), tc.origin+at) // ffmpeg unwraps within a connection
			}
			f.Reconnect()
			back := 30*second + tc.away
			for at := back - tc.cached; at < back+30*second; at += frame {
				f.picture(at, max(at, back)+behind, (tc.origin+at)%wrap)
			}
			f.judge(t)
		})
	}
}

func TestATimestampOutOfOrderClearsNoBacklog(t *testing.T) {
	for _, tc := range []struct {
		rule  string
		skew  curve
		delay curve
	}{
		{"one every ten seconds wears it away", func(at time.Duration) time.Duration {
			if at > 20*second && at%(10*second) == 0 {
				return -frame - ms
			}
			return 0
		}, step(10*second, 800*ms)},
		{"one as the backlog forms hides all of it", during(10*second, 10*second+frame, -frame-ms), step(10*second, 2*second)},
	} {
		t.Run(tc.rule, func(t *testing.T) {
			var f flight
			for at := time.Duration(0); at < 5*minute; at += frame {
				f.picture(at, at+tc.delay(at), at+tc.skew(at))
			}
			f.judge(t)
		})
	}
}
