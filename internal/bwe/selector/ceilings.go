package selector

import (
	"math/bits"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/media"
)

// Reason is why a viewer may have no more than some layer, whatever the target rate.
// Each is one bit, so that several make a set.
type Reason uint32

// The reasons. Where several forbid a layer, the first is the one that people are told.
const (
	Wish      Reason = 1 << iota // the viewer has asked for no more
	RelayBusy                    // the relay is short of CPU
	Site                         // its share of a capacity that an operator has stated
	Crowd                        // its share of a link that was inferred to be shared
	Policer                      // one was found under the next layer, over TCP
	Windows                      // TCP's congestion windows would not let the next layer through
	Suspect                      // the link may be shared, and that is being looked into

	LateKeyframes // the next layer's have kept coming late
	WaningCredit  // they lose their time with the credit for the return path
	AwaitsTest    // they could not bear the test that is about to earn that credit
	FailedTrial   // they were on time from the last relay, and are not from this one
	Drain         // they will not be on time by way of the next relay
	SlowUplink    // around a handover they would queue on the camera's link

	AwaitsRetest // as AwaitsTest, once the test has failed and may never pass
	Handover     // the next relay has fetched no more
	Unproven     // a picture that has stopped starts again on a layer that has worked
	Backlog      // the next layer is still catching up, for delayed viewers

	reasons = iota
)

// Sets of reasons.
const (
	// Timing are those of a layer whose keyframes lack time, though the link may have room for its rate.
	Timing = LateKeyframes | WaningCredit | AwaitsTest | FailedTrial | Drain | SlowUplink
	// Brief ones hold back only what is sent. The Selector keeps its layer, and need not prove it again.
	Brief = AwaitsRetest | Handover | Unproven | Backlog
	// Lasting ones bind the Selector.
	Lasting = ^Brief
)

const top media.Layer = media.MaxLayers - 1

// Ceilings is the list of what holds one viewer down: for each Reason at most one entry,
// with the highest layer that it allows and an end. The zero Ceilings allows every layer.
type Ceilings struct {
	listed Reason
	layer  [reasons]media.Layer
	until  [reasons]units.Instant
}

func (r Reason) first() int { return bits.TrailingZeros32(uint32(r)) }

// Set replaces a reason's entry.
func (c *Ceilings) Set(r Reason, highest media.Layer, until units.Instant) {
	if c.Lift(r); highest < top {
		c.listed, c.layer[r.first()], c.until[r.first()] = c.listed|r, highest, until
	}
}

// Withhold is Set by the lowest layer that is forbidden. The base layer never is: that, or NoLayer, lifts the entry.
func (c *Ceilings) Withhold(r Reason, l media.Layer, until units.Instant) {
	if c.Lift(r); l > media.Base {
		c.Set(r, l-1, until)
	}
}

// Lift ends the entries of a set of reasons.
func (c *Ceilings) Lift(set Reason) { c.listed &^= set }

// Highest returns the highest layer that a set of reasons allows.
func (c *Ceilings) Highest(now units.Instant, set Reason) media.Layer {
	highest := top
	for set &= c.listed; set != 0; set &= set - 1 {
		if i := set.first(); now < c.until[i] {
			highest = min(highest, c.layer[i])
		}
	}
	return highest
}

// Binding returns the first of a set of reasons that forbids a layer, or zero.
func (c *Ceilings) Binding(now units.Instant, set Reason, l media.Layer) Reason {
	for set &= c.listed; set != 0; set &= set - 1 {
		if i := set.first(); now < c.until[i] && c.layer[i] < l {
			return 1 << i
		}
	}
	return 0
}

// Holds reports whether any of a set of reasons forbids some layer.
func (c *Ceilings) Holds(now units.Instant, set Reason) bool { return c.Binding(now, set, top) != 0 }
