package selector

import (
	"testing"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/media"
)

func TestTheLowestCeilingInForceBindsAndGivesTheReason(t *testing.T) {
	var c Ceilings
	for _, step := range []struct {
		rule    string
		do      func()
		now     units.Instant
		highest media.Layer
		reason  Reason
	}{
		{"an empty list allows all", func() {}, 1, top, 0},
		{"the base layer is never withheld", func() { c.Withhold(Drain, media.Base, 9) }, 1, top, 0},
		{"a brief ceiling does not bind the selector", func() { c.Set(Unproven, 0, 9) }, 1, top, 0},
		{"a wish does", func() { c.Set(Wish, 1, units.Never) }, 1, 1, Wish},
		{"and is told before another that is as high", func() { c.Withhold(Drain, 2, 9) }, 1, 1, Wish},
		{"but not before a lower one", func() { c.Withhold(FailedTrial, 1, 5) }, 4, 0, FailedTrial},
		{"which ends", func() {}, 5, 1, Wish},
		{"an entry is replaced by its reason's next", func() { c.Set(Wish, top, units.Never) }, 5, 1, Drain},
		{"a set is lifted at once", func() { c.Lift(Timing) }, 5, top, 0},
	} {
		step.do()
		highest := c.Highest(step.now, Lasting)
		if reason := c.Binding(step.now, Lasting, min(highest+1, top)); highest != step.highest || reason != step.reason {
			t.Errorf("%s: layer %d for reason %#x, want %d for %#x", step.rule, highest, reason, step.highest, step.reason)
		}
	}
}
