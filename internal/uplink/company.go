package uplink

import (
	"time"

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
	unexplained              bool          // a slot with bids failed, and no stay slot has been since
}

func (c *company) confirm(now units.Instant) {
	c.alertUntil, c.crowdedUntil = now.Add(remembered), now.Add(remembered)
}

// fading reports whether a crowd was seen, but not lately.
func (c *company) fading(now units.Instant) bool {
	return now < c.crowdedUntil && c.crowdedUntil.Sub(now) < remembered/2
}

// take learns from a slot's reading. If ownRuledOut, the viewer's own link is
// known to pass such a train.
func (c *company) take(now units.Instant, k kind, slope, over, err float64, bidding, ownRuledOut bool) {
	failed := over > max(2*flat, 2.5*err) && err < max(blurred, over/8)
	// Heavy jitter has longer tails than its error admits.
	clearly := failed && over > max(plain, 4*err) && (err < 2*sharp || over > 7*err)
	if failed {
		c.alertUntil = max(c.alertUntil, now.Add(remembered/3))
	}
	switch {
	case clearly && ownRuledOut, clearly && !bidding && k != stay && now < c.crowdedUntil, k == stay && c.unexplained && slope < max(flat, err) && slope > -plain:
		c.confirm(now)
	}
	c.unexplained = false
	if clearly && k != stay && !bidding {
		// Among thousands of readings some are clear by chance, but not two together.
		c.unexplained = over > max(2*plain, 8*err) || now.Sub(c.sign) < remembered/5
		c.sign = now
	}
}
