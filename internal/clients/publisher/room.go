package publisher

import (
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/send/scavenge"
)

// Room is what the video shows of the uplink, for a long transfer.
type Room struct {
	scavenge.Room
	// Unused is no less than Most, and rests on no old finding.
	Unused units.Bitrate
	// Measured says that video is being reported on. Otherwise the rest is zero.
	Measured bool
	// Shed says that a layer is left out, or held under its rate, for want of room.
	Shed bool
}

// Room returns that of a publisher of whose layers the lowest so many are wanted. It changes nothing.
func (p *Publisher) Room(now units.Instant, layers int) Room {
	const lately = 3 * time.Second
	if l := p.lines.Active; l != nil {
		if sender := p.sender(l.Session); sender != nil && sender.Confirmed() != 0 && now.Sub(sender.Confirmed()) < lately {
			return Room{Room: sender.Spare(now), Unused: sender.Unused(now), Measured: true, Shed: p.lacksRoom(now, layers)}
		}
	}
	return Room{}
}

// lacksRoom reports whether any of the lowest so many layers is left out, or held under its rate.
func (p *Publisher) lacksRoom(now units.Instant, layers int) bool {
	return p.source.Carried() < layers || p.source.Trimmed(now)
}
