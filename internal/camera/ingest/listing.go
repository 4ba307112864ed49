package ingest

import "time"

// pollJitter is how much a segment's wait to be fetched varies, between one request for its playlist and the next.
const pollJitter = 300 * time.Millisecond

// listing follows when a playlist's segments are listed, as offsets from their last timestamps. It does no I/O.
//
// Each is known only to have been listed between two requests. Those waits are our own, and differ by more than
// a source may that is to count as running in real time. So arrivals are put on one line, as far as they are near it.
type listing struct {
	line time.Time // when a timestamp of zero was listed, by the first segment that was timed
	// The least that any segment is known to have waited, and the earliest that zero can have been listed by that one.
	least    time.Duration
	earliest time.Time
}

// segment takes one that has come, its last timestamp, and the most that it has waited, or 0 if that is not known.
func (l *listing) segment(arrived time.Time, last, waited time.Duration) {
	if waited == 0 {
		return
	}
	zero := arrived.Add(-last)
	if l.line.IsZero() {
		l.line = zero.Add(-min(waited, pollJitter))
	}
	if l.least == 0 || waited < l.least {
		l.least, l.earliest = waited, zero.Add(-waited)
	}
}

// waits returns a unit's Polled and Listed. Until a segment has been timed, each may have waited for its whole length.
func (l *listing) waits(arrived time.Time, pts, length time.Duration) (polled, listed time.Duration) {
	if l.line.IsZero() {
		return 0, length
	}
	return min(max(0, arrived.Sub(l.line.Add(pts))), 2*pollJitter), max(0, l.line.Sub(l.earliest))
}
