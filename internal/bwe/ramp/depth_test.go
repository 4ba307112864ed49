package ramp

import (
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
)

// The queue that a sweep is to build rests on the link's noise, which is the viewer's word.
func TestASweepEndsHoweverMuchQueueItIsToBuild(t *testing.T) {
	var s Sweep
	r := Ramp{Began: units.Instant(time.Hour)}
	s.Begin(r, units.Mbps, units.Mbps, units.Mbps, 4*units.Mbps, 2*time.Minute)
	if reaches := r.Rate(s.Until); reaches > 14*units.Mbps {
		t.Errorf("a sweep past 4 Mbps goes on to %v", reaches)
	}
}
