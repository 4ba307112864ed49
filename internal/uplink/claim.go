package uplink

import "github.com/steadycast/steadycast/internal/units"

const (
	// After futile bids in a row have failed, all who would give way have, and the
	// leftovers have been handed out.
	futile = 4
	// peek is how far past its share a resting viewer looks for a change.
	peek = 2
	// A share over near of the next layer could reach it by a change too small for a peek.
	near = 0.6
	// wary is how much more room is supposed after one doubtful pass.
	wary = 1.3
)

// claim is what a viewer has learnt by bidding in one kind of slot.
type claim struct {
	// share is its part of what those who do not bid leave. Zero means not known.
	share units.Bitrate
	// In a row: bids that passed, those of them that were for the whole of the next
	// layer, bids that failed, and peeks that met no limit.
	passes, wins, failures, openings int
}

// passed takes a bid that met no limit. That may be only because neighbours missed
// the slot, so unless it is sure the viewer goes a little further first.
func (c *claim) passed(rate, goal units.Bitrate, sure bool) {
	c.share, c.openings = rate.Times(wary), 0
	if c.passes++; sure || c.passes > 1 {
		c.share, c.failures = goal, 0
	}
	if rate >= goal {
		c.wins++
	}
}

func (c *claim) failed(delivered units.Bitrate) {
	*c = claim{share: delivered, failures: c.failures + 1}
}

// hopeful reports whether it has neither given up nor had to retreat.
func (c *claim) hopeful(st *Stance) bool { return c.failures < futile && c.share != st.Hold }

// resting reports whether to sit a slot out. Every press builds a queue, and behind
// a fair one squeezes whoever has the leftovers. A peek will notice most changes.
func (c *claim) resting(s slot, goal units.Bitrate) bool {
	return c.failures >= futile && c.passes == 0 && !s.rollCall() && (c.share < goal.Times(near) || !s.third())
}

// peeked takes whether a peek met a limit, and reports whether that ends the rest.
// One that did not may be noise, but not two.
func (c *claim) peeked(limited bool, goal units.Bitrate) (woke bool) {
	if c.openings++; limited {
		c.openings = 0
	} else if woke = c.openings == 2; woke {
		*c = claim{share: goal}
	}
	return woke
}
