package relay

import (
	"github.com/steadycast/steadycast/internal/session"
	"github.com/steadycast/steadycast/internal/units"
)

// trial is set to "load" with the linker's -X flag, to compare placements.
var trial string

// leastLoaded returns the relay with the most room, whichever has the camera.
func (r *Relay) leastLoaded(now units.Instant) session.Address {
	best, most := r.config.Address, r.room()
	for _, load := range r.cluster.Loads(now) {
		if room, ok := r.cluster.Room(now, load.Address); ok && room > most {
			best, most = load.Address, room
		}
	}
	return best
}
