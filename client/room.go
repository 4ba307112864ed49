package client

import (
	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/clients/publisher"
)

// Room is what the video shows of its uplink: rates in bits a second that are Sure to be free or at Most may be, and whether it is Congested.
type Room = publisher.Room

// Room is for other traffic on the uplink that should give way to the video. Ask several times in a round trip.
func (p *Publisher) Room() Room {
	var room Room
	wanted := p.layers
	for wanted > 0 && !p.Wanted(wanted-1) {
		wanted--
	}
	if p.do(func(now units.Instant) { room = p.machine.Room(now, wanted) }) != nil {
		return Room{}
	}
	return room
}
