package relay

import (
	"encoding/json"
	"slices"
	"time"

	"github.com/steadycast/steadycast/internal/units"
)

// A relay that restarts alone, or hears no Bus, has nobody to remind it of the order of two
// stock encoders. So its shell keeps that for it, in something that outlives the process.

// MementoLasts is how long a memento is of use.
const MementoLasts = rememberFor

// Mementos returns what is remembered of the cameras that have a displaced stock encoder. Mostly there are none.
func (r *Relay) Mementos(now units.Instant) map[string]json.RawMessage {
	mementos := map[string]json.RawMessage{}
	for camera := range r.encoders {
		if slices.ContainsFunc(r.encoders.of(now, camera), func(e remembered) bool { return e.Contender.YieldsTo != 0 }) {
			mementos[camera], _ = json.Marshal(r.kept(now, camera, maxEncoders))
		}
	}
	return mementos
}

// TakeMemento is given one that was made so long ago, before any session opens.
func (r *Relay) TakeMemento(now units.Instant, camera string, memento []byte, age time.Duration) {
	kept, _ := decode[[]keptEncoder](r, memento)
	r.noteKept(now, now.Add(-age), camera, kept)
}
