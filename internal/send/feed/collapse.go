package feed

import (
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/bwe/path"
	"github.com/steadycast/steadycast/internal/protocol/media"
)

const (
	// A packet that took lurch longer than the one before it may have crossed a link that has collapsed.
	lurch = 12 * time.Millisecond
	// It is a surprise on a link where none has for smoothFor.
	smoothFor = 8 * time.Second
	// Video waits for the next report, but no longer than longestWary, if what is in flight would take slowDrain at that packet's rate.
	longestWary, slowDrain = 60 * time.Millisecond, 700 * time.Millisecond
)

// collapse acts on the first sign that a smooth link has fallen to a fraction of the layer's rate.
//
// The gauge needs two slow packets to measure a rate, and a report often ends after the first. All
// that is sent until the next report must drain before the picture can return: at a tenth of the
// rate, half a second more. If it was only a hiccup, the wait makes one or two frames a little later.
type collapse struct {
	newest  path.Sample
	lurched units.Instant // when a packet last did, or the first was reported
	until   units.Instant // video waits
}

// reported takes a report's samples, and what is still in flight.
func (c *collapse) reported(now units.Instant, samples []path.Sample, inFlight units.Bytes) {
	c.until = 0
	for i := range samples {
		s := &samples[i]
		if s.Lost {
			continue
		}
		if c.until = 0; c.newest.At == 0 || s.Queue-c.newest.Queue > lurch {
			served := units.Bytes(s.Size).Over(s.Arrived - c.newest.Arrived)
			if c.lurched != 0 && now.Sub(c.lurched) > smoothFor && !s.Doubtful && served.In(slowDrain) < inFlight {
				c.until = now.Add(longestWary)
			}
			c.lurched = now
		}
		c.newest = *s
	}
}

// watchForCollapse is for a layer above the base, whose frames have the time to wait.
// Over TCP the window is a bound already, and on a link that others fill a lurch is their burst.
func (pc *pacing) watchForCollapse(now units.Instant, samples []path.Sample) {
	inFlight, _ := pc.link.Ledger.InFlight()
	pc.collapse.reported(now, samples, inFlight)
	if pc.collapse.until != 0 && (pc.stream.layer <= media.Base || pc.plan.view.Room < ampleRoom || pc.link.carrier.ordered() || pc.plan.decision.Shared || pc.link.Gauge.Tide.Running) {
		pc.collapse.until = 0
	}
}
