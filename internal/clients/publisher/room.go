package publisher

import (
	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/send/upload"
)

// Room returns what the video, of so many layers, shows of the uplink.
func (p *Publisher) Room(now units.Instant, layers int) upload.Room {
	if l := p.lines.Active; l != nil {
		if sender := p.sender(l.Session); sender != nil {
			return sender.Room(now, layers)
		}
	}
	return upload.Unmeasured
}
