package camera

import (
	"slices"
	"time"
)

// stays follows how long pictures are with us: from the arrival of their units until they have been decoded.
type stays struct {
	lately []time.Duration
	onTime time.Duration // the least of those, when there last was no backlog
}

// followStay gives a picture its margin. In a rush, packets that only queue can pass for pictures that the
// decoder holds. That is safe for an age, but would give the picture an earlier moment's position.
func (d *dater) followStay(p *picture) {
	if p.unit.Arrived.IsZero() {
		return
	}
	s := &d.stays
	if s.lately = append(s.lately[max(0, len(s.lately)-leastSteps+1):], p.arrived.Sub(p.unit.Arrived)); d.meter.OnTime() {
		s.onTime = slices.Min(s.lately)
	}
	p.margin = max(0, time.Duration(p.held)*d.interval-s.onTime)
}
