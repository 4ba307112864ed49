package camera

import (
	"slices"
	"time"
)

const (
	// A source's frame rate has changed once it is off by this factor in each second of a run.
	rateMargin = 1.12
	// A faster one overfills every link, so it is soon heeded. A slower one only leaves
	// bits unused, which is not worth starting the encoders again and again for.
	fasterFor, slowerFor = 2, 30
)

// frameRate follows a source that changes its rate within a connection, as
// cameras do with the light. Encoders spend the same bits on each picture.
type frameRate struct {
	rate  float64 // that the encoders are made for
	least float64 // the connection's first

	began, last time.Duration // the timestamps at the start of this second, and of the last picture
	pictures    int
	seconds     []float64 // the rates of the last
}

// changed takes a picture's timestamp, and reports whether the rate is now another.
func (f *frameRate) changed(stamp time.Duration) bool {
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
	case n >= fasterFor && slices.Min(f.seconds[n-fasterFor:]) > f.rate*rateMargin:
		f.rate = f.seconds[n-1] // the one before may have begun at the old rate
	case n >= slowerFor && max(f.least, slices.Max(f.seconds))*rateMargin < f.rate:
		f.rate = max(f.least, slices.Max(f.seconds))
	default:
		return false
	}
	return true
}

// startsAnew takes the rate of a sender that may have replaced the last, and reports whether that needs other encoders.
func (f *frameRate) startsAnew(rate float64) bool {
	if rate > f.rate*rateMargin || rate*rateMargin < f.rate {
		*f = frameRate{rate: rate, least: rate}
		return true
	}
	return false
}

// thinning keeps one picture in so many, and more if the source has slowed down.
type thinning struct {
	every    int
	interval time.Duration // that the encoders are made for

	kept   time.Duration // the last one's timestamp
	toSkip int
}

func (t *thinning) keeps(stamp time.Duration) bool {
	if t.toSkip > 0 && float64(stamp-t.kept)*rateMargin < float64(t.interval) {
		t.toSkip--
		return false
	}
	t.kept, t.toSkip = stamp, t.every-1
	return true
}
