package send

import (
	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/send/scavenge"
)

// Leftover returns what the link has to spare, given what only its sender knows.
func (l *Link) Leftover(now units.Instant, known scavenge.Link) scavenge.Room {
	known.Gauge, known.Occupied = &l.Gauge, known.Occupied || l.Pacer.Train().ID != 0
	known.Idle = !l.camera.Arriving(now) && known.Backlog == 0
	_, known.Unheard = l.Ledger.InFlight()
	return known.Room(now)
}
