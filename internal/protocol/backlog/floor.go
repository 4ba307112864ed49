package backlog

import (
	"cmp"
	"math"
	"slices"
	"time"
)

const (
	// abandoned is how long a floor may go untouched before it is looked for afresh.
	abandoned = 3 * time.Second
	// sooner is how far a jittery source's floor must fall to start its proof again.
	sooner = 20 * time.Millisecond
	// A picture proves no more than this, so that even a slow source shows eight for a second, and
	// no less than that, so that few need be kept.
	mostPerPicture, leastPerPicture = time.Second / 8, time.Second / 120
	mostTouches                     = 2048
)

// floor gathers the evidence that a source has no backlog left to send.
//
// No picture can come before it is taken, so a live source's offsets have a floor,
// which they touch again and again and never pass. With a backlog they wander. They
// may come back to one level by chance, but are then as likely to pass it as not,
// so each touch makes a backlog less likely, and a noisy source takes longer to prove.
type floor struct {
	level     time.Duration // the least offset
	touches   []touch       // the pictures within Noise of it
	touchedAt time.Duration
	held      point // when the level last fell by sooner
	sliding   bool  // the touches have been seen to trend down
	early     bool  // some of the source's pictures are
}

type touch struct{ arrived, offset, lasts time.Duration }

// observe takes a picture, and returns how much video has come on the floor.
func (f *floor) observe(arrived, offset, step time.Duration, jittery bool) (total time.Duration) {
	if len(f.touches) == 0 || arrived-f.touchedAt > abandoned && offset > f.level+Noise {
		f.level, f.touches, f.held = offset, nil, point{arrived, offset}
	}
	if offset < f.held.offset-sooner {
		f.held = point{arrived, offset}
	}
	f.level = min(f.level, offset)
	within := Noise
	if offset <= f.level+Noise {
		f.touches = append(f.touches, touch{arrived, offset, min(max(step, leastPerPicture), mostPerPicture)})
		// An early picture that was not known for one sets a level that the rest just reach, and would keep for good.
		if !f.early || offset <= f.level+Noise/2 {
			f.touchedAt = arrived
		}
	} else { // they do wander, so the near misses were no touches
		within = Noise / 2
	}
	f.touches = slices.DeleteFunc(f.touches, func(t touch) bool { return t.offset > f.level+within })
	f.touches = f.touches[max(0, len(f.touches)-mostTouches):]
	switch {
	case len(f.touches) == 0:
		return 0
	case jittery:
		return arrived - f.held.at
	}
	for _, t := range f.touches {
		total += t.lasts
	}
	return min(total, arrived-f.touches[0].arrived) // a burst proves no more time than it took
}

// sinking reports whether most touches were each the lowest yet, by more than a fast
// clock would make them. On a quiet link that shows a backlog that drains however gently.
func (f *floor) sinking() bool {
	lows, lowest := 0, 0
	for i, t := range f.touches {
		if low := f.touches[lowest]; t.offset < low.offset+fastest.over(t.arrived-low.arrived) {
			lows, lowest = lows+1, i
		}
	}
	return 3*lows > 2*len(f.touches)
}

// slides reports whether the last touches trend down, by more than a fast clock or chance would make them.
// That shows a backlog that drains even where jitter keeps most pictures from being the quickest yet.
// The test is Mann and Kendall's, which goes by rank, and so needs no measure of the jitter.
func (f *floor) slides() bool {
	const (
		tested = 64
		// In standard deviations. It is asked at every picture, so a trend that was seen must not be missed by luck.
		seen, gone = 3, 1
	)
	touches, falls := f.touches[max(0, len(f.touches)-tested):], 0
	for i, later := range touches {
		for _, t := range touches[:i] {
			falls += cmp.Compare(t.offset+fastest.over(later.arrived-t.arrived), later.offset)
		}
	}
	n := float64(len(touches))
	chance := math.Sqrt(n * (n - 1) * (2*n + 5) / 18)
	f.sliding = float64(falls) > seen*chance || f.sliding && float64(falls) > gone*chance
	return f.sliding
}
