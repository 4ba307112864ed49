package client

import (
	"testing"
	"time"
	"unsafe"

	"github.com/steadycast/steadycast/internal/base/units"
)

func TestATimeWithNoMonotonicReadingIsDatedTrulyAcrossAStep(t *testing.T) {
	const ms, stepAt = time.Millisecond, units.Instant(time.Hour + 10*time.Second)
	for _, step := range []time.Duration{0, 100 * ms, -100 * ms, 1900 * ms, -1900 * ms, time.Hour, -time.Hour} {
		for _, lag := range []time.Duration{50 * ms, 450 * ms, 2 * time.Second} {
			wall := func(at units.Instant) int64 {
				if at >= stepAt {
					at = at.Add(step)
				}
				return int64(at) + 1e18
			}
			var w wallClock
			for now := units.Instant(time.Hour); now < stepAt.Add(10*time.Second); now = now.Add(33 * ms) {
				captured := now.Add(-lag)
				got := w.date(now, now, wall(now), wall(captured))
				if got > captured || got != captured && now.Sub(stepAt) > inFlight+33*ms {
					t.Fatalf("with a step of %v and a lag of %v, %v after it: wrong by %v", step, lag, now.Sub(stepAt), got.Sub(captured))
				}
			}
		}
	}
}

// Each layer's frame is written by itself, and telemetry is tied to them by Timestamp.
func TestOneWallTimeAlwaysGivesOneInstant(t *testing.T) {
	var w wallClock
	captured := time.Now().Round(0)
	first := w.instantOf(captured)
	for range 1000 {
		if again := w.instantOf(captured); again != first && w.steppedUntil == 0 {
			t.Fatalf("it moved by %v", again.Sub(first))
		}
	}
}

// The clock is stepped as in TestAFramesCaptureTimeFollowsTheWallClock.
func TestAPublisherTakesAWallTimeForTheSameMomentAfterAStep(t *testing.T) {
	before := processOrigin
	defer func() { processOrigin = before }()
	*(*uint64)(unsafe.Pointer(&processOrigin)) -= 60 << 30
	p, captured := &Publisher{connection: new(connection)}, time.Now()
	if ticks := int32(p.Timestamp(captured.Round(0)) - p.Timestamp(captured)); ticks < -90_000 || ticks > 90_000 {
		t.Errorf("it is out by %d s", ticks/90_000)
	}
}
