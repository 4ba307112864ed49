package uplink

import (
	"time"

	"github.com/steadycast/steadycast/internal/probe"
	"github.com/steadycast/steadycast/internal/units"
)

const (
	// A crowd is believed in for benefit on suspicion, and twice as long with each
	// sign of it, up to longest. With less than fading left, it looks for more.
	benefit, fading, longest = 18 * time.Second, time.Minute, 5 * time.Minute
	// alertFor is how long after a slot has failed a viewer takes part in all.
	alertFor = 15 * time.Second
	// Two failures within together are no chance. Among thousands of readings, one can be.
	together = 12 * time.Second
	// ample is more signs than TCP gives by chance.
	ample = 2
	// many is more than any traffic does.
	many = 6
	// A reading with a larger error is of a link too unsteady to tell anything by.
	blurred = 0.05
	// ownPadding is the most overload that a viewer's padding makes of a link that carries its video.
	ownPadding = 0.15
)

// company is what a viewer has seen of others on its link.
//
// Any slot that fails makes it alert: it takes part in every slot. But other
// traffic fails slots too. Only neighbours keep the beat, so a crowd shows as a
// rate that fails when everyone bids, and passes when nobody does.
type company struct {
	alertUntil, until, toldUntil units.Instant
	signs                        int // since it last believed in no crowd

	overheard   units.Instant // when others' bids last seemed to fail a slot
	refused     units.Instant // when it last got less on the beat than it had alone
	cleared     units.Instant // when its layer last fitted off the beat, though slots kept failing
	overfull    int           // stay slots in a row that have failed
	fickleUntil units.Instant

	unexplained bool // that was since the last stay slot, and is enough to go by
	passed      bool // the last slot for everyone did
	presses     int  // slots for the lowest in a row that have failed
}

func (c *company) crowded(now units.Instant) bool { return now < max(c.until, c.toldUntil) }

// sure reports whether the belief is safe to climb on.
func (c *company) sure(now units.Instant) bool { return c.signs >= ample || now < c.toldUntil }

// heeds reports whether a slot for the lowest that failed is to be taken for their bids.
func (c *company) heeds(now units.Instant, st *Stance) bool {
	if st.Unsettled || c.signs >= many || now < c.toldUntil {
		return !c.passed || c.presses > 1 // one alone may be a keyframe
	}
	return c.presses > 1 && now >= c.fickleUntil
}

// fading reports whether a crowd was seen, but not lately.
func (c *company) fading(now units.Instant) bool { return now < c.until && c.until.Sub(now) < fading }

func (c *company) alert(now units.Instant) { c.alertUntil = max(c.alertUntil, now.Add(alertFor)) }

func (c *company) suspect(now units.Instant) {
	if now >= c.until {
		c.signs = 0
	}
	c.until = max(c.until, now.Add(benefit))
	c.alert(now)
}

func (c *company) confirm(now units.Instant) {
	c.suspect(now)
	c.signs, c.until = c.signs+1, now.Add(min(2*c.until.Sub(now), longest))
}

func (c *company) convince(now units.Instant) {
	for range ample {
		c.confirm(now)
	}
}

// keep lets a belief stand while the beat cannot test it.
func (c *company) keep(now units.Instant) {
	if now < c.until {
		c.until = max(c.until, now.Add(fading/2))
	}
}

// heldBack takes a bid that failed. Far less than the link once carried is still the
// neighbours' doing, and a newcomer must give them time to hear it.
func (c *company) heldBack(now units.Instant, r probe.Reading, st *Stance) {
	if c.signs >= ample && st.Carried > r.Delivered().Times(1.5) || st.Newcomer && st.Height == 0 {
		c.keep(now)
	}
}

// begin starts a slot. If tcp has been seen, it accounts for a few signs.
func (c *company) begin(now units.Instant, k kind, tcp bool) {
	if k == everyone {
		c.passed = false
	} else if k == some {
		c.unexplained = false
	}
	if tcp && c.signs < ample {
		c.until = min(c.until, now)
	}
}

// take learns from a slot.
func (c *company) take(now units.Instant, o outcome, st *Stance) {
	if st.Contested {
		o.over -= o.Overload() - o.Slope // TCP overflows a queue by itself
	}
	failed := o.over > min(max(2*flat, sure*o.Error), max(flat, 4*o.Error)) && o.Error < max(blurred, o.over/8)
	// Heavy jitter has longer tails than its error admits.
	clearly := failed && o.over > max(plain, 4*o.Error) && (o.Error < 2*sharp || o.failed(7))
	// A slope far below zero is TCP backing off, and no pass.
	passed := o.Overload() < max(flat, o.Error) && o.Overload() > -plain && o.Error < blurred
	if failed {
		c.alert(now)
	}
	if o.bidding && o.over > plain {
		c.heldBack(now, o.Reading, st)
	} else if !o.bidding && st.Height == 0 && (failed || o.Full || st.Hurt) {
		c.keep(now) // a link too full for the base layer's padding leaves no slot to pass
	}

	again := now.Sub(c.overheard) < together
	switch {
	case st.Contested && st.Alone != 0:
		c.compare(now, o, st)
	case o.bidding:
		if failed && st.Proved && !st.Contested {
			if c.refusedAgain(now) && st.Height == 0 && o.Error < flat || clearly {
				c.confirm(now)
			}
		}
	case failed && now.Sub(c.cleared) < 2*slotLength:
		c.cleared = 0
		c.confirm(now)
	case o.kind == stay && c.passed && clearly && (st.Height > 0 || !st.Hurt): // neighbours would have failed both
		c.until, c.signs = now.Add(c.until.Sub(now)/4), 0
	case o.kind == stay:
		if c.unexplained && passed && now >= c.fickleUntil {
			c.confirm(now)
		}
	case clearly && (st.Contested && again && o.over > 2*plain || swamped(o, st)):
		c.confirm(now)
	}
	switch o.kind {
	case everyone:
		c.passed = passed
		c.listen(now, o, clearly, again || st.Unsettled && o.over > max(2*plain, 8*o.Error))
	case stay:
		c.stayed(now, clearly && !st.Unsettled && st.Height > 0, passed)
	case lowest:
		if c.presses++; !clearly {
			c.presses = 0
		}
		c.listen(now, o, clearly, again)
	}
}

// stayed takes a stay slot. When a crowd's link is over 85% it stays so until some
// have stepped down. One that soon passes again may have traffic that comes and goes,
// and for a while fails others by the same chance.
func (c *company) stayed(now units.Instant, failed, passed bool) {
	if passed && (c.overfull == 1 || c.overfull == 2) && c.signs < many {
		c.fickleUntil = now.Add(fading)
	}
	if c.overfull++; !failed {
		c.overfull = 0
	}
}

// listen takes a slot in which others may have bid.
func (c *company) listen(now units.Instant, o outcome, clearly, telling bool) {
	if clearly && !o.bidding {
		c.overheard, c.unexplained = now, telling || now < c.until
	}
}

// swamped reports whether a newcomer has met more overload than it can have made.
// Those who join together leave each other no slot that passes.
func swamped(o outcome, st *Stance) bool {
	return st.Unsettled && (st.Roomy && o.over > fullLink || !st.Resumed && o.over > ownPadding)
}

// compare takes a slot beside TCP. A slope is then what was added over the link's
// width, so one beyond that of the viewer's own probe is others' padding.
func (c *company) compare(now units.Instant, o outcome, st *Stance) {
	least := max(plain, 4*o.Error)
	if o.bidding {
		least = max(least, fullLink)
	}
	if (o.bidding || o.kind == everyone || o.kind == stay) && o.Full && o.Slope-st.Alone > least && c.refusedAgain(now) {
		c.convince(now)
	}
}

// refusedAgain records a refusal, and reports whether it follows another.
func (c *company) refusedAgain(now units.Instant) bool {
	again := now.Sub(c.refused) < together
	c.refused = now
	return again
}
