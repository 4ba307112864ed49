package uplink

import (
	"time"

	"github.com/steadycast/steadycast/internal/probe"
	"github.com/steadycast/steadycast/internal/units"
)

const (
	// remembered is how long a sign of others on the link counts.
	remembered = 60 * time.Second
	// A reading with a larger error is of a link too unsteady to tell anything by.
	blurred = 0.05
	// plain is an overload too large to be a layer at the edge of its band.
	plain = 0.025
)

// company is what a viewer has seen of others on its link.
//
// Any slot that fails makes it alert: it takes part in every slot. One that fails
// where its own link cannot be the cause shows a crowd.
type company struct {
	alertUntil, crowdedUntil units.Instant
	sign                     units.Instant // when a slot last failed clearly
	refused                  units.Instant // when a bid last failed that had passed alone
	unexplained              bool          // a slot with bids failed, and no stay slot has been since
}

func (c *company) confirm(now units.Instant) {
	c.alertUntil, c.crowdedUntil = now.Add(remembered), now.Add(remembered)
}

// fading reports whether a crowd was seen, but not lately.
func (c *company) fading(now units.Instant) bool {
	return now < c.crowdedUntil && c.crowdedUntil.Sub(now) < remembered/2
}

// take learns from a slot's reading, which was over what can be tolerated by so much.
func (c *company) take(now units.Instant, k kind, r probe.Reading, over float64, bidding bool, st *Stance) {
	if st.Standing {
		over -= r.Overload() - r.Slope // TCP overflows a queue by itself
	}
	failed := over > min(max(2*flat, sure*r.Error), max(flat, 4*r.Error)) && r.Error < max(blurred, over/8)
	// Heavy jitter has longer tails than its error admits.
	clearly := failed && over > max(plain, 4*r.Error) && (r.Error < 2*sharp || over > 7*r.Error)
	if failed {
		c.alertUntil = max(c.alertUntil, now.Add(remembered/3))
	}

	// Among thousands of readings some fail by chance, but not two together.
	var seen bool
	switch {
	case bidding:
		if failed && st.Proved && !st.Contested {
			seen, c.refused = clearly || st.Height == 0 && r.Error < flat && now.Sub(c.refused) < remembered/5, now
		}
	case clearly && (st.Contested && over > 2*plain || st.Roomy && st.Unsettled && over > fullLink):
		seen = true // its own padding cannot have done that
	case k == stay:
		// A slope far below zero is TCP backing off, and no pass.
		seen = c.unexplained && r.Overload() < max(flat, r.Error) && r.Overload() > -plain
	default:
		seen = clearly && now < c.crowdedUntil
	}
	if seen {
		c.confirm(now)
	}
	c.unexplained = false
	if clearly && k != stay && !bidding {
		c.unexplained = over > max(2*plain, 8*r.Error) || now.Sub(c.sign) < remembered/5
		c.sign = now
	}
}
