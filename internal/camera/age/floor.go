package age

import (
	"slices"
	"time"
)

const (
	// abandoned is how long a floor may go untouched before it is looked for afresh.
	abandoned = 3 * time.Second
	// A picture proves no more than this, so that even a slow source shows eight, and
	// no less than that, which bounds how many are kept.
	mostPerPicture, leastPerPicture = leastProof / 8, time.Second / 120
)

// floor gathers the evidence that a source has no backlog left to send.
//
// No picture can come before it is taken, so a live source's offsets have a floor,
// which they touch again and again and never pass. With a backlog they wander. They
// may come back to one level by chance, but are then as likely to pass it as not,
// so each touch makes a backlog less likely, and a noisy source takes longer to prove.
type floor struct {
	level     time.Duration // the least offset
	touches   []touch       // the pictures within noise of it
	touchedAt time.Time
}

type touch struct{ offset, lasts time.Duration }

// observe takes a picture, and returns how much video has come on the floor.
func (f *floor) observe(arrived time.Time, offset, step time.Duration) (total time.Duration) {
	if len(f.touches) == 0 || arrived.Sub(f.touchedAt) > abandoned {
		f.level, f.touches = offset, nil
	}
	f.level = min(f.level, offset)
	within := noise
	if offset <= f.level+noise {
		f.touches, f.touchedAt = append(f.touches, touch{offset, min(max(step, leastPerPicture), mostPerPicture)}), arrived
	} else { // they do wander, so the near misses were no touches
		within = noise / 2
	}
	f.touches = slices.DeleteFunc(f.touches, func(t touch) bool { return t.offset > f.level+within })
	for _, t := range f.touches {
		total += t.lasts
	}
	return total
}
