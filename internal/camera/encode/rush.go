package encode

import (
	"time"

	"github.com/steadycast/steadycast/internal/protocol/media"
)

// rush tells the pictures that come faster than they were filmed, as after a stall or in a playlist's segment.
// Viewers of a delayed picture want all of those, so they wait for an encoder. Encoders that are too slow for that must leave pictures out.
type rush struct {
	interval time.Duration   // between pictures, as they were filmed
	ages     []time.Duration // of the last ones
	waited   time.Duration   // for the encoders, with the very last
}

// has reports whether the next picture is of a backlog that shrinks. If somebody watches delayed, so are its last, which are young enough to be live.
func (r *rush) has(age time.Duration, delayed bool) bool {
	const kept, stall = 30, 100 * time.Millisecond
	if n := len(r.ages); n > 0 && age-r.ages[n-1]-r.waited > stall { // it is the first of another
		r.ages = nil
	}
	r.ages = append(r.ages[max(0, len(r.ages)-kept+1):], age)
	late := age > media.Deadline || delayed && r.ages[0] > media.Deadline
	return late && (len(r.ages) < kept || r.ages[0]-age > kept*r.interval/4)
}
