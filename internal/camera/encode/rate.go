package encode

import (
	"slices"
	"time"
)

const (
	// A source's frame rate has changed once it is off by this factor in each second of a run.
	RateMargin = 1.12
	// A faster one overfills every link, so it is soon heeded. A slower one only leaves
	// bits unused, which is not worth starting the encoders again and again for.
	fasterFor, slowerFor = 2, 30
)

// FrameRate follows a source that changes its rate within a connection, as
// cameras do with the light. Encoders spend the same bits on each picture.
type FrameRate struct {
	Rate  float64 // that the encoders are made for
	Least float64 // the connection's first

	began, last time.Duration // the timestamps at the start of this second, and of the last picture
	pictures    int
	seconds     []float64 // the rates of the last
}

// Changed takes a picture's timestamp, and reports whether the rate is now another.
func (f *FrameRate) Changed(stamp time.Duration) bool {
	if f.pictures == 0 || stamp < f.last {
		f.began, f.pictures = stamp, 0
	}
	f.last = stamp
	if f.pictures++; stamp-f.began < time.Second {
		return false
	}
	f.seconds = append(f.seconds[max(0, len(f.seconds)-slowerFor+1):], float64(f.pictures-1)/(stamp-f.began).Seconds())
	f.began, f.pictures = stamp, 1
	switch n := len(f.seconds); {
	case n >= fasterFor && slices.Min(f.seconds[n-fasterFor:]) > f.Rate*RateMargin:
		f.Rate = f.seconds[n-1] // the one before may have begun at the old rate
	case n >= slowerFor && max(f.Least, slices.Max(f.seconds))*RateMargin < f.Rate:
		f.Rate = max(f.Least, slices.Max(f.seconds))
	default:
		return false
	}
	return true
}

// StartsAnew takes the rate of a sender that may have replaced the last, and reports whether that needs other encoders.
func (f *FrameRate) StartsAnew(rate float64) bool {
	if rate > f.Rate*RateMargin || rate*RateMargin < f.Rate {
		*f = FrameRate{Rate: rate, Least: rate}
		return true
	}
	return false
}
