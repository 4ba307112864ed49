package playout

import (
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
)

func TestWhatCountsAsASleep(t *testing.T) {
	const ms = time.Millisecond
	for _, tc := range []struct {
		rule  string
		leads []time.Duration // of the wall clock, at readings 20 ms apart
		want  time.Duration
	}{
		{"a gain does", []time.Duration{0, 0, 180 * ms, 180 * ms}, 180 * ms},
		{"a second does not hide the first", []time.Duration{0, time.Hour, time.Hour + 20*ms}, time.Hour + 20*ms},
		{"a slew does not count", []time.Duration{0, ms, 2 * ms, 3 * ms}, 0},
		{"nor do clocks that a browser rounds", []time.Duration{16 * ms, 0, 16 * ms, 0, 0, 16 * ms}, 0},
		{"a step back hides no more than 100 ms of the next", []time.Duration{time.Hour, 0, time.Second}, 901 * ms},
	} {
		var told time.Duration
		s := Sleep{Woke: func(_ units.Instant, slept time.Duration) { told += slept }}
		start := units.Instant(time.Hour)
		now, aged := start, time.Duration(0)
		for _, lead := range tc.leads {
			now = now.Add(20 * ms)
			aged = s.Since(start, now, int64(now.Add(lead)))
		}
		if aged != tc.want || told != tc.want {
			t.Errorf("%s: a frame is aged by %v, and the gate is told of %v; want %v", tc.rule, aged, told, tc.want)
		}
	}
}
