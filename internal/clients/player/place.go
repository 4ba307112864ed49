package player

import (
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/clients/wall"
	"github.com/steadycast/steadycast/internal/protocol/media"
)

// Place is where a player stands on its page's wall.
type Place uint8

// The places.
const (
	Apart Place = iota // it is on no wall, and takes no notice of other players
	Large
	Small
)

// Wall is shared by the players of a page. The zero Wall is ready to use.
type Wall struct {
	pictures  wall.Wall
	busyUntil units.Instant // the worker has fallen behind
}

// Put gives it a place. As a Small picture it can show no layer above fits.
func (p *Player) Put(now units.Instant, place Place, fits media.Layer) {
	if w := &p.wall.pictures; place == Apart {
		w.Remove(now, &p.picture)
	} else {
		w.Place(now, &p.picture, place == Large, fits)
	}
}

// followWall has the wall decide, unless the page is short of CPU. Every picture then seems late, and the link may well have room.
func (p *Player) followWall(now units.Instant) {
	if p.dueAt != 0 {
		p.wall.noteWait(now, now.Sub(p.dueAt))
	}
	if now >= p.wall.busyUntil {
		p.wall.pictures.Advance(now)
	}
}

// noteWait takes how long a datagram or a timer has waited for the worker.
func (w *Wall) noteWait(now units.Instant, waited time.Duration) {
	const tooLong, toCatchUp = 50 * time.Millisecond, 150 * time.Millisecond
	if waited > tooLong {
		w.busyUntil = max(w.busyUntil, now.Add(toCatchUp+min(waited, time.Second)))
	}
}
