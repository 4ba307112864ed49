package camera

import (
	"hash/crc32"
	"time"
)

// mostRepeated is how many pictures back a repeat is known: two minutes of them.
const mostRepeated = 3600

// repeats finds the pictures that a decoder gives again. ffmpeg reads many a segment of live DASH twice, and each would be recorded as new video.
type repeats struct {
	seen  map[fingerprint]bool
	order []fingerprint // oldest first
}

type fingerprint struct {
	stamp time.Duration
	sum   uint32
}

// has takes a picture, and reports whether one with that timestamp and those pixels has been given.
func (r *repeats) has(p picture) bool {
	f := fingerprint{p.stamp, crc32.ChecksumIEEE(p.pixels.i420)}
	if r.seen[f] {
		return true
	}
	if r.seen == nil {
		r.seen = map[fingerprint]bool{}
	}
	if len(r.order) == mostRepeated {
		delete(r.seen, r.order[0])
		r.order = r.order[1:]
	}
	r.seen[f], r.order = true, append(r.order, f)
	return false
}
