package control

import (
	"slices"
	"time"

	"github.com/steadycast/steadycast/internal/protocol/media"
)

// mostLowerings is more than the Pongs of one Deadline.
const mostLowerings = 16

// lowerings remembers by how much a bound has lately fallen, if the clock is a relay's own. That may have
// stood still between a frame and a reading, so each frame keeps the bound that held when it was stamped.
type lowerings []lowering

// lowering holds for frames from a timestamp on. Earlier ones may be older than the bound makes them, by so much.
type lowering struct {
	from media.Timestamp
	by   time.Duration
}

// add takes a bound that has fallen to latest. It forgets the lowerings whose earlier frames are past the deadline in any case.
func (l *lowerings) add(latest, from media.Timestamp, by, deadline time.Duration) {
	*l = slices.DeleteFunc(*l, func(old lowering) bool { return latest.Sub(old.from).Abs() > deadline })
	if len(*l) == mostLowerings { // to join two only makes frames seem older
		last := (*l)[mostLowerings-1]
		if *l, by = (*l)[:mostLowerings-1], max(by, 0)+last.by; last.from.Sub(from) > 0 {
			from = last.from
		}
	}
	if by > 0 {
		*l = append(*l, lowering{from, min(by, deadline)})
	}
}

// since returns how much the bound has fallen since a frame was stamped t.
func (l lowerings) since(t media.Timestamp) (sum time.Duration) {
	for _, fall := range l {
		if t.Sub(fall.from) < 0 {
			sum += fall.by
		}
	}
	return sum
}
