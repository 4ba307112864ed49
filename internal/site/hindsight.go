package site

import (
	"slices"
	"time"

	"github.com/steadycast/steadycast/internal/units"
)

const (
	// A viewer may count twice for as long as a dead relay's tally stands.
	overcounted = expiry + Turn
	// It may go uncounted for a failover, for another if it meets a second fault,
	// and until the next relay has measured its camera and been heard.
	undercounted = 2*failover + listen
	failover     = 3 * time.Second
)

// hindsight is what a site's sums have been over the last few turns.
//
// Tallies name nobody, so a viewer between two relays may be in both or in
// neither, and no one sum can be believed. But neither error lasts. So room is
// given only once it has outlasted any undercount, and taken back only once the
// excess has outlasted any overcount. A failover then moves nobody.
type hindsight struct {
	taken, levels []units.Bitrate // the newest last
	// settled is the fair share, but moves only when all of levels lie to one side
	// of it. It is zero until there are any.
	settled units.Bitrate
}

// note adds one turn's sums.
func (h *hindsight) note(taken, level units.Bitrate) {
	h.taken = last(append(h.taken, taken), undercounted)
	h.levels = last(append(h.levels, level), undercounted)
	h.settled = min(max(h.settled, slices.Min(h.levels)), slices.Max(h.levels))
}

// room returns how much of limit has surely been free.
func (h *hindsight) room(limit units.Bitrate) units.Bitrate {
	if len(h.taken) < turns(undercounted) {
		return 0
	}
	return limit - slices.Max(h.taken)
}

// exceeds reports whether more than limit has surely been taken.
func (h *hindsight) exceeds(limit units.Bitrate) bool {
	return len(h.taken) >= turns(overcounted) && slices.Min(last(h.taken, overcounted)) > limit
}

// turns returns how many sums it takes to span d.
func turns(d time.Duration) int { return int(d/Turn) + 1 }

func last(sums []units.Bitrate, d time.Duration) []units.Bitrate {
	return sums[max(len(sums)-turns(d), 0):]
}
