package ingest

import (
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
)

// The library's own tracer of drift averages how late packets are, so it takes half of any queue for drift, and holds packets
// for that much longer once the queue has gone. Ours goes by the quickest packets, and by what the round trip leaves unexplained.

const (
	// driftMemory is how long the quickest packet and the least round trip are sought for.
	driftMemory = 10 * time.Second
	// mostDrift is twice what NTP may slew a clock by, as a share of the time that passes.
	mostDrift = 1e-3
)

// srtDrift follows how far a sender's clock has fallen behind ours.
type srtDrift struct {
	began, last      time.Time
	late, trip       units.Least
	firstLate        time.Duration
	firstTrip, value time.Duration
}

// take is given how long after its timestamp a packet arrived, counted from any fixed time, and the round trip. It returns the drift.
func (d *srtDrift) take(now time.Time, late, roundTrip time.Duration) time.Duration {
	const settles = 2 * time.Second // the library's round trip, which starts from a guess
	if d.began.IsZero() {
		d.began = now
	}
	since, passed := now.Sub(d.began), now.Sub(d.last)
	if d.last = now; since < settles {
		return 0
	}
	d.late.Add(units.Instant(1).Add(since), late, driftMemory)
	d.trip.Add(units.Instant(1).Add(since), roundTrip, driftMemory)
	if since < settles+driftMemory || d.firstTrip == 0 {
		d.firstLate, d.firstTrip = d.late.Value(), d.trip.Value()
		return 0
	}
	// A change in the round trip may all be on the way here, or all on the way back.
	later, longer := d.late.Value()-d.firstLate, d.trip.Value()-d.firstTrip
	proved := min(max(d.value, min(later, later-longer)), max(later, later-longer))
	step := time.Duration(float64(min(passed, driftMemory)) * mostDrift)
	d.value += min(max(proved-d.value, -step), step)
	return d.value
}
