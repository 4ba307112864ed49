package backlog

import (
	"slices"
	"time"
)

// Our decoder hands on the picture before a very large one up to a step before its turn. Only such pictures would then
// touch the floor, and a proof would take as many times longer as they are rare. So the pace goes by their turn.
// The baseline still goes by the earliest, so no backlog is the less for this.

const (
	// A picture may be early if it is by leastEarly the quickest of so many, which jitter seldom makes one.
	leastEarly, earlyAmong = Noise / 4, 16
	// heardWithin is how many pictures later the large one has been heard of, if there was one.
	heardWithin = 3
)

// turn is when a picture would have come, had it not been early.
type turn struct {
	pictures int
	last     time.Duration             // offset
	lately   [earlyAmong]time.Duration // those of their turns
	large    int                       // as the last picture's Proof had it

	doubted time.Duration // the offset of one that seemed early
	wait    int           // pictures, until it is known not to have been. Nothing is proved meanwhile
}

// observe takes a picture's offset, and returns that of its turn, or of one that has been put off and was not early after all.
func (t *turn) observe(offset, step time.Duration, proof Proof) time.Duration {
	if proof.Large == 0 {
		*t = turn{}
		return offset
	}
	if proof.Large != t.large {
		t.wait = 0
	}
	usual := offset
	if t.wait > 0 {
		if t.wait--; t.wait == 0 {
			usual = min(offset, t.doubted)
		}
	} else if t.pictures > 0 && offset < slices.Min(t.lately[:min(t.pictures, earlyAmong)])-leastEarly {
		usual, t.doubted, t.wait = min(max(t.last, offset), offset+max(step, 0)), offset, heardWithin
	}
	t.lately[t.pictures%earlyAmong] = usual
	t.pictures, t.last, t.large = t.pictures+1, offset, proof.Large
	return usual
}

// inTurn follows the baseline as it would be with no early pictures, so that a backlog that drains gains on it at each picture.
type inTurn struct {
	turn  turn
	above time.Duration // the true one
}

// observe takes a picture that has lowered the true baseline by gain, and returns how far it has lowered this one.
func (b *inTurn) observe(offset, step, gain, baseline time.Duration, proof Proof) time.Duration {
	was := b.above + gain
	b.above = min(was, max(b.turn.observe(offset, step, proof)-baseline, 0))
	return was - b.above
}
