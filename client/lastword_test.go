package client

import (
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/clients/viewer"
	"github.com/steadycast/steadycast/internal/protocol/media"
)

func TestAFrameIsJudgedByTheClockAtItsHandingOver(t *testing.T) {
	const ms = time.Millisecond
	for _, tc := range []struct {
		rule           string
		stalled, slept time.Duration // after the machine passed a frame 100 ms old
		shown          bool
	}{
		{"a short stall does no harm", 290 * ms, 0, true},
		{"a longer one makes the frame late", 301 * ms, 0, false},
		{"so does a sleep, which only the wall clock shows", 0, time.Hour, false},
		{"a stall and a sleep add up", 200 * ms, 101 * ms, false},
		{"a wall clock that is set back makes no frame younger", 301 * ms, -time.Hour, false},
		{"nor any older", 0, -time.Hour, true},
	} {
		now, slept, shown := units.Instant(time.Hour), time.Duration(0), 0
		w := lastWord{
			clock: skew{offset: time.Minute}, show: func(Frame) { shown++ },
			now:  func() units.Instant { return now },
			both: func() (units.Instant, int64) { return now, int64(now.Add(24*time.Hour + slept)) },
		}
		deliver := func(captured units.Instant) bool {
			return w.deliver(0, media.Frame{Captured: w.clock.local(captured)}, viewer.Source{})
		}
		deliver(now)
		captured := now.Add(-100 * ms)
		now, slept = now.Add(tc.stalled), tc.slept
		if got := deliver(captured); got != tc.shown || got != (shown == 2) {
			t.Errorf("%s: deliver = %v, and the application has had %d frames", tc.rule, got, shown)
		}
		if now = now.Add(200 * ms); !deliver(now.Add(-100 * ms)) {
			t.Errorf("%s: a frame captured afterwards was refused", tc.rule)
		}
	}
}
