package uplink

import (
	"time"

	"github.com/steadycast/steadycast/internal/probe"
	"github.com/steadycast/steadycast/internal/units"
)

const (
	// remembered is how long a sign of others on the link keeps a viewer alert.
	remembered = 60 * time.Second
	// A crowd is believed in for benefit on suspicion, and twice as long with
	// each sign of it, up to longest. A sign against it takes back two.
	benefit, longest = 18 * time.Second, 5 * time.Minute
	// ample is more signs than TCP gives by chance.
	ample = 2
	// A reading with a larger error is of a link too unsteady to tell anything by.
	blurred = 0.05
	// plain is an overload too large to be a layer at the edge of its band.
	plain = 0.025
)

// company is what a viewer has seen of others on its link.
//
// Any slot that fails makes it alert: it takes part in every slot. But other
// traffic fails slots too. Only neighbours keep the beat, so a crowd shows as a
// rate that fails when everyone bids, and passes when nobody does.
type company struct {
	alertUntil, crowdedUntil units.Instant
	sign                     units.Instant // when a slot for everyone last failed clearly
	refused                  units.Instant // when a bid last failed that had passed alone
	// How the last slot for everyone went: it failed with no bid of the viewer's
	// own to blame, or it passed.
	unexplained, passed bool
	signs               int // since it last believed in no crowd
}

func (c *company) suspect(now units.Instant) {
	if now >= c.crowdedUntil {
		c.signs = 0
	}
	c.alertUntil, c.crowdedUntil = max(c.alertUntil, now.Add(benefit)), max(c.crowdedUntil, now.Add(benefit))
}

func (c *company) confirm(now units.Instant) {
	c.suspect(now)
	c.signs++
	c.crowdedUntil = now.Add(min(2*c.crowdedUntil.Sub(now), longest))
}

// convince settles it.
func (c *company) convince(now units.Instant) {
	for range ample {
		c.confirm(now)
	}
}

// doubt ends a belief that rests on few signs, when TCP could account for them.
func (c *company) doubt(now units.Instant) {
	if c.signs < ample {
		c.crowdedUntil = min(c.crowdedUntil, now)
	}
}

// keep lets a belief stand while it cannot be tested.
func (c *company) keep(now units.Instant, yes bool) {
	if yes && now < c.crowdedUntil {
		c.crowdedUntil = max(c.crowdedUntil, now.Add(remembered/2))
	}
}

// fading reports whether a crowd was seen, but not lately.
func (c *company) fading(now units.Instant) bool {
	return now < c.crowdedUntil && c.crowdedUntil.Sub(now) < remembered
}

// take learns from a slot's reading, which was over what can be tolerated by so much.
func (c *company) take(now units.Instant, k kind, r probe.Reading, over float64, bidding bool, st *Stance) {
	if st.Contested {
		over -= r.Overload() - r.Slope // TCP overflows a queue by itself
	}
	failed := over > min(max(2*flat, sure*r.Error), max(flat, 4*r.Error)) && r.Error < max(blurred, over/8)
	// Heavy jitter has longer tails than its error admits.
	clearly := failed && over > max(plain, 4*r.Error) && (r.Error < 2*sharp || over > 7*r.Error)
	// A slope far below zero is TCP backing off, and no pass.
	passed := over < max(flat, r.Error) && r.Overload() > -plain && r.Error < blurred
	if failed {
		c.alertUntil = max(c.alertUntil, now.Add(remembered/4))
	}

	// A link too full for the base layer's padding leaves no slot to pass.
	c.keep(now, st.Height == 0 && !bidding && (failed || r.Full || st.Hurt))

	// Among thousands of readings some fail by chance, but not two together.
	again := now.Sub(c.sign) < remembered/5
	var seen bool
	switch {
	case st.Contested && st.Alone != 0:
		// Beside TCP a slope is what was added over the link's width, which its own probe has shown.
		if k == everyone || k == stay || bidding {
			excess := r.Slope - st.Alone
			more := r.Full && excess > max(plain, 4*r.Error) && (!bidding || excess > fullLink)
			if more && now.Sub(c.refused) < remembered/5 {
				c.convince(now)
			} else if more {
				c.refused = now
			}
		}
	case bidding:
		if failed && st.Proved && !st.Contested {
			seen, c.refused = clearly || st.Height == 0 && r.Error < flat && now.Sub(c.refused) < remembered/5, now
		}
	case k == stay && c.passed && clearly && st.Height > 0:
		c.crowdedUntil = now.Add(c.crowdedUntil.Sub(now) / 4)
	case k == stay:
		seen = c.unexplained && passed
	case clearly && (st.Contested && again && over > 2*plain || st.Unsettled && (st.Roomy && over > fullLink || !st.Resumed && over > 0.15)):
		seen = true // its own padding cannot have done that
	}
	if seen {
		c.confirm(now)
	}
	if k == everyone {
		c.passed = passed
		c.unexplained = clearly && !bidding && (again || now < c.crowdedUntil || st.Unsettled && over > max(2*plain, 8*r.Error))
		if clearly && !bidding {
			c.sign = now
		}
	}
}
