package dash

import "time"

// Place is where a segment is in its presentation, by which it is known again in a later manifest, or in another representation.
// DASH has no one sequence of numbers: each period may count afresh, and segments that are named by their times need have none.
type Place struct {
	Period   string
	Duration time.Duration

	start    time.Duration
	number   int64
	numbered bool // its manifest must keep its number
}

func (p Place) countsLike(other Place) bool {
	return p.Period == other.Period && p.numbered && other.numbered
}

// Same reports whether two segments have the same part of the presentation.
func (p Place) Same(other Place) bool {
	if p.countsLike(other) {
		return p.number == other.number
	}
	return p.Period == other.Period && p.Overlaps(other)
}

// Overlaps reports whether its middle is within another segment, of whichever period.
func (p Place) Overlaps(other Place) bool {
	middle := p.start + p.Duration/2
	return other.start <= middle && middle < other.start+other.Duration
}

// After returns how many segments later than another it is. That is not positive if it is no later, and is an estimate unless both have numbers.
func (p Place) After(other Place) int64 {
	const rounding = 100 * time.Millisecond // ffmpeg states a period's start in tenths of a second
	if p.countsLike(other) {
		return p.number - other.number
	}
	switch between := p.start - other.start - other.Duration; {
	case p.start <= other.start:
		return 0
	case between <= rounding:
		return 1
	default:
		return 1 + max(1, int64((between+other.Duration/2)/max(other.Duration, rounding)))
	}
}
