package upload

import (
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
)

// Room is what the video shows of its uplink to other traffic that wants to give way.
type Room uint8

// The states, from the best.
const (
	Unmeasured Room = iota // no video is being reported on
	Clear
	Shed      // a layer is left out for want of room, though there is no queue now
	Congested // there is a queue, or the losses of a full one
)

// Room returns that of a publisher which has so many layers. It changes nothing.
func (s *Sender) Room(now units.Instant, layers int) Room {
	const lately, shortQueue = time.Second, 8 * time.Millisecond
	switch gauge := &s.flight.Gauge; {
	case gauge.Reported == 0 || now.Sub(gauge.Reported) > lately:
		return Unmeasured
	case gauge.Standing > shortQueue+2*gauge.Noise || gauge.Loss.Overflowing():
		return Congested
	case s.source.Carried() < layers:
		return Shed
	}
	return Clear
}
