package publisher

import (
	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/send/scavenge"
)

// Run returns the timeline of its frames.
func (p *Publisher) Run() uint32 { return p.source.Timeline() }

// Spare returns a session's relay, and what the uplink to it has to spare, or false unless it carries the video.
func (p *Publisher) Spare(now units.Instant, id session.ID) (session.Address, scavenge.Room, bool) {
	l, sender := p.lines.Active, p.sender(id)
	if l == nil || l.Session != id || sender == nil {
		return "", scavenge.Room{}, false
	}
	return l.Relay, sender.Spare(now), true
}
