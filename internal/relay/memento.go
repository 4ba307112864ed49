package relay

import (
	"encoding/json"
	"slices"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
)

// A relay that restarts alone, or hears no Bus, has nobody to remind it of the order of two
// stock encoders. So its shell keeps that for it, in something that outlives the process.

// MementoLasts is how long a memento is of use.
const MementoLasts = rememberFor

// inheritance is the cameras that had one when this process began.
type inheritance struct {
	inherited []string
	askedOf   int // so many of them
}

// Mementos returns what is remembered of the cameras that have a displaced stock encoder. Mostly there are none.
func (r *Relay) Mementos(now units.Instant) map[string]json.RawMessage {
	mementos := map[string]json.RawMessage{}
	for camera := range r.encoders {
		all := r.encoders.of(now, camera)
		if slices.ContainsFunc(all, func(e remembered) bool { return e.Contender.YieldsTo != 0 && (e.Encoder.Displaced || len(all) > 1) }) {
			mementos[camera], _ = json.Marshal(r.kept(now, camera, maxEncoders))
		}
	}
	return mementos
}

// TakeMemento is given one that was made so long ago, before any session opens.
func (r *Relay) TakeMemento(now units.Instant, camera string, memento []byte, age time.Duration) {
	kept, _ := decode[[]keptEncoder](r, memento)
	r.noteKept(now, now.Add(-age), camera, kept)
	r.inherited = append(r.inherited, camera)
}

// askOfMementos asks, once the Bus is heard, what has happened since they were made. To ask only at an offer might be too late.
func (r *Relay) askOfMementos() {
	for r.askedOf < len(r.inherited) {
		r.askedOf++
		r.spread(rumour{Camera: r.inherited[r.askedOf-1], Asks: true})
	}
}
