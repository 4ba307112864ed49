package uplink

import (
	"time"

	"github.com/steadycast/steadycast/internal/units"
)

const (
	// fresh is how long a layer counts as newly won, and lately how long as lately won.
	fresh, lately = 30 * time.Second, time.Minute
	// humbledFor is how long one who had to give back what it lately won then asks for
	// no more than the fair share, so that nobody takes turns.
	humbledFor = 5 * time.Minute
)

// yielder decides whether a viewer is among those who step down.
type yielder struct {
	// overfull follows the stay slots, and starving the lowest.
	overfull, starving overload
	forLowest          bool // the step down in hand is for their sake alone

	climbed, humbledUntil units.Instant
	setbacks              int // since it was last not humbled
}

func (y *yielder) calm() { y.overfull, y.starving = overload{}, overload{} }

// head returns how far ahead of the rest a viewer is in giving way. The last to
// have climbed are the first to go, and at once if the queue does not drain.
func (y *yielder) head(now units.Instant, crowded, queued bool) float64 {
	switch {
	case !crowded || now.Sub(y.climbed) >= fresh:
		return 0
	case queued:
		return 3
	}
	return 1
}

// take returns the chance of stepping down after a slot.
func (y *yielder) take(now units.Instant, o outcome, head float64, st *Stance) float64 {
	switch {
	// A lowest slot that follows a plainly failed stay slot is another.
	case o.kind == stay || o.kind == lowest && y.overfull.slots > 0 && y.overfull.plain:
		chance := y.overfull.take(o.over, o.Error, st.Height, 0.04, head)
		if st.Height > 0 && !st.Unsettled && now.Sub(y.climbed) < fresh/2 && y.overfull.slots > 1 {
			return max(chance, 0.5) // the link was calm until it climbed
		}
		return chance
	case o.kind == lowest && st.Height > 1 && (st.Unsettled || !o.stale):
		return y.starving.take(o.over, o.Error, st.Height, 0.02, min(2*head, 3)) // it comes half as often
	}
	return 0
}

// decide records that the viewer is to step down, and returns over how long to
// spread that. The more who go, the longer a settled crowd takes over it.
func (y *yielder) decide(chance float64, settled bool) time.Duration {
	if y.forLowest = y.overfull.slots == 0; !settled {
		chance = 0
	} else if y.forLowest {
		chance /= 2 // they are waiting
	}
	return time.Duration((2 + 5*min(chance, 1)) * float64(time.Second))
}

// needless reports whether a slot shows that enough have gone first, or that the trouble has passed.
func (y *yielder) needless(o outcome) bool {
	return !o.failed(0.5) && o.Error < 2*sharp && (!y.forLowest || o.kind == lowest)
}

func (y *yielder) moved(now units.Instant, move Move, st *Stance) {
	if move != Yield {
		y.climbed = now
	} else if now.Sub(y.climbed) < lately && !st.Unsettled {
		if !y.humbled(now) {
			y.setbacks = 0
		}
		y.setbacks, y.humbledUntil = y.setbacks+1, now.Add(humbledFor)
	}
}

func (y *yielder) humbled(now units.Instant) bool { return now < y.humbledUntil }

// winsNeeded returns how many bids in a row must pass. One who has had to give a
// layer back wants to see that the room lasts.
func (y *yielder) winsNeeded(now units.Instant, st *Stance) int {
	if !y.humbled(now) {
		return 1
	}
	return 1 + min(y.setbacks, 1+st.Height)
}
