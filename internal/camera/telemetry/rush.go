package telemetry

import (
	"cmp"
	"time"
)

const (
	// Pictures that gain a rush on their timestamps were waiting somewhere, and so may the next have been, until they have kept pace for so long.
	rush, keptPace = 60 * time.Millisecond, 150 * time.Millisecond
	// One that takes over slowestRush may be a fast clock's.
	slowestRush = 3 * time.Second
	// LongestDrain is how much video may gain on its timestamps before that too is taken for a fast clock.
	LongestDrain = 30 * time.Second
)

// Rush follows a connection's pictures, to tell whether a queue from before its start may still be draining.
type Rush struct {
	first, last time.Duration
	// When it began or last gained a rush, when a picture that is stamped zero would then have come, and when its newest came.
	rushedAt, rushedTo, heard time.Time
	gaining                   time.Duration // how long that took. A backlog that drains slowly takes as long again
}

// Follow takes each picture as it arrives.
func (r *Rush) Follow(now time.Time, stamp time.Duration) {
	if r.heard.IsZero() {
		r.first = stamp
	}
	if zero := now.Add(-stamp); r.heard.IsZero() || r.rushedTo.Sub(zero) > rush {
		r.gaining, r.rushedAt, r.rushedTo = now.Sub(cmp.Or(r.rushedAt, now)), now, zero
	}
	r.last, r.heard = stamp, now
}

// Draining reports whether even the quickest picture so far may have waited, so that none can be dated yet.
func (r Rush) Draining() bool {
	proof := keptPace
	if r.last-r.first < LongestDrain && r.gaining < slowestRush {
		proof = max(proof, 2*r.gaining)
	} else if r.gaining > keptPace { // its last gain was no rush
		proof = 0
	}
	return !r.heard.IsZero() && r.heard.Sub(r.rushedAt) < proof
}
