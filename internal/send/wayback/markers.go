package wayback

import (
	"math"
	"slices"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
)

// Markers are small packets, under 100 kbps in all, which sample the queue.
const markerSize, markerEvery = units.Bytes(68), 6 * time.Millisecond

// markerGap returns the wait after the nth marker: markerEvery on average, but never in step
// with a link that delivers in batches, which would round every delay alike.
func markerGap(n int) time.Duration {
	_, part := math.Modf(float64(n) * math.Phi)
	return time.Duration((0.5 + part) * float64(markerEvery))
}

// markers are those of one test that have arrived. A test's time limit bounds them.
type markers []marker

type marker struct {
	sent  units.Instant
	delay time.Duration
}

// level returns the delay of the markers that were sent within a span. It is their lower
// quartile, since some wait behind frames. It is false if under half of them arrived.
func (ms markers) level(from, until units.Instant) (time.Duration, bool) {
	var delays []time.Duration
	for _, m := range ms {
		if from <= m.sent && m.sent < until {
			delays = append(delays, m.delay)
		}
	}
	if len(delays) <= int(until.Sub(from)/markerEvery/2) {
		return 0, false
	}
	slices.Sort(delays)
	return delays[len(delays)/4], true
}

// within reports whether the level over a span is within doubt of another.
func (ms markers) within(doubt, of time.Duration, from, until units.Instant) bool {
	level, ok := ms.level(from, until)
	return ok && (level-of).Abs() <= doubt
}
