package gcc

import (
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
)

// Detector is the delay-based half of the draft, from packets to the overuse
// signal (§5.1 to §5.4). Make one with NewDetector.
type Detector struct {
	groups   groups
	filter   Trendline
	detector detector
}

// NewDetector returns a Detector that has seen no packets.
func NewDetector() Detector { return Detector{detector: detector{threshold: firstThreshold}} }

// Arrived takes one packet's send time and its arrival on the receiver's clock.
func (d *Detector) Arrived(sent units.Instant, arrived time.Duration) {
	if g, ok := d.groups.add(sent, arrived); ok {
		d.detector.update(d.filter.Update(g), g.Elapsed)
	}
}

// Usage returns the verdict.
func (d *Detector) Usage() Usage { return d.detector.usage }

// Trend returns the filter's output and the threshold that it is held against.
func (d *Detector) Trend() (trend, threshold Trend) { return d.detector.trend, d.detector.threshold }
