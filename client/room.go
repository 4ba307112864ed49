package client

import (
	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/send/upload"
)

// Room is what the video shows of its uplink.
type Room = upload.Room

// The states of an uplink.
const (
	Unmeasured = upload.Unmeasured // no video is being reported on
	Clear      = upload.Clear
	Shed       = upload.Shed      // a layer is left out for want of room, though there is no queue now
	Congested  = upload.Congested // there is a queue, or the losses of a full one
)

// Room is for other traffic on the uplink that should give way to the video. Ask several times in a round trip.
func (p *Publisher) Room() Room {
	var room Room
	if p.do(func(now units.Instant) { room = p.machine.Room(now, p.layers) }) != nil {
		return Unmeasured
	}
	return room
}
