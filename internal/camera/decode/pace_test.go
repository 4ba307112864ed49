package decode

import (
	"testing"
	"time"
)

func TestAPaceMakesUpForAShortStallAndBeginsAnewAfterAJump(t *testing.T) {
	const ms = time.Millisecond
	var p pace
	for n, step := range []struct{ at, stamp, wait time.Duration }{
		{0, 500 * ms, 0}, {10 * ms, 600 * ms, 90 * ms},
		{900 * ms, 700 * ms, 0}, {900 * ms, 1500 * ms, 100 * ms}, // a short stall
		{5000 * ms, 1600 * ms, 0}, {5000 * ms, 1700 * ms, 100 * ms}, // a long one
		{5100 * ms, time.Hour, 0}, {5100 * ms, time.Hour + 100*ms, 100 * ms},
		{5200 * ms, 0, 0}, {5200 * ms, 100 * ms, 100 * ms},
	} {
		if got := p.wait(time.Unix(1e9, 0).Add(step.at), step.stamp); got != step.wait {
			t.Errorf("picture %d waits %v, want %v", n, got, step.wait)
		}
	}
}
