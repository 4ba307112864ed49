package client

import (
	"sync"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/transport"
)

const (
	// leastStep is far more than two readings of the clocks differ by. Short of it, one time always gives one timestamp.
	leastStep = 2 * time.Millisecond
	// inFlight is how long after a step a frame may still come that was dated before it.
	inFlight = 3 * time.Second
)

// wallClock dates times that have no monotonic reading, as a driver's or another process's have not.
// The wall clock may have been stepped since the process began, or have run on through a sleep.
type wallClock struct {
	mu           sync.Mutex
	ahead, was   time.Duration // of the monotonic clock: now, and before the last step
	steppedUntil units.Instant // by when that had happened
}

func (w *wallClock) instantOf(t time.Time) units.Instant {
	if t != t.Round(0) {
		return transport.InstantOf(t)
	}
	before := transport.Now()
	wall := time.Now().UnixNano()
	return w.date(before, transport.Now(), wall, t.UnixNano())
}

// date takes a reading of the wall clock, between two of the monotonic one.
func (w *wallClock) date(before, after units.Instant, wall, t int64) units.Instant {
	w.mu.Lock()
	defer w.mu.Unlock()
	switch least, most := time.Duration(wall-int64(after)), time.Duration(wall-int64(before)); {
	case w.ahead == 0:
		w.ahead, w.was = most, most
	case w.ahead < least-leastStep || w.ahead > most+leastStep:
		w.ahead, w.was, w.steppedUntil = most, w.ahead, after
	}
	// A clock that was set back gives some times twice, and in doubt a frame is the older.
	at, earlier := units.Instant(t).Add(-w.ahead), units.Instant(t).Add(-w.was)
	if earlier <= w.steppedUntil && after.Sub(w.steppedUntil) < inFlight {
		return min(at, earlier)
	}
	return at
}
