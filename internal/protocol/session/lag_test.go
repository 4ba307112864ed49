package session

import (
	"testing"
	"time"
)

func TestRepeatsSlowDownBehindAQueueAndNotForALossOrALongWay(t *testing.T) {
	const ms, usual = time.Millisecond, 80 * time.Millisecond
	for _, tc := range []struct {
		rule    string
		trips   []time.Duration
		spacing time.Duration
		doubles bool
	}{
		{"nothing is known", nil, usual, false},
		{"a long way", []time.Duration{380 * ms, 390 * ms, 400 * ms}, usual, false},
		{"a queue as long", []time.Duration{40 * ms, 0, 390 * ms, 400 * ms}, 390 * ms, false},
		{"one slow trip", []time.Duration{40 * ms, 900 * ms}, usual, true},
		{"a queue from the start", []time.Duration{900 * ms, 700 * ms}, 700 * ms, true},
		{"a very long one", []time.Duration{4000 * ms, 5000 * ms}, longestSpacing, true},
		{"one that has gone", []time.Duration{900 * ms, 700 * ms, 40 * ms}, usual, false},
	} {
		lag := Lag{Best: new(time.Duration)}
		for _, trip := range tc.trips {
			lag.Add(trip)
		}
		if got := lag.Spacing(usual); got != tc.spacing || lag.Doubles() != tc.doubles {
			t.Errorf("%s: repeats come after %v, doubling %v; want %v, %v", tc.rule, got, lag.Doubles(), tc.spacing, tc.doubles)
		}
	}
}
