package viewer

import (
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/control"
	"github.com/steadycast/steadycast/internal/protocol/media"
)

// Nothing acknowledges a Wish. It is repeated soon, and then ever less often, down to this.
const rarestWish = 4 * time.Second

// wish is a limit on the layer, and when the active relay is next told of it.
type wish struct {
	control.Wish
	made  bool
	epoch control.Epoch // the newest that a relay had taken up when it was told
	at    units.Instant
	every time.Duration
}

// Limit asks for no layer above highest, from this relay and any later one. NoLayer pauses the video. Call Advance after it.
func (v *Viewer) Limit(highest media.Layer) {
	wanted := control.Wish{Cap: max(highest, media.Base), Paused: highest == media.NoLayer, Small: v.Small && highest > media.Base, LeadMs: v.wish.LeadMs}
	if v.wish.change(wanted) {
		v.proof.proven = min(v.proof.proven, wanted.Cap) // a relay starts before it hears the wish
	}
}

// askForLead tells relays how long a frame takes from Deliver to the screen, if that is well over what they were told.
func (w *wish) askForLead(lead time.Duration) {
	const worthTelling = 5
	if wanted, ms := w.present(), int(lead/time.Millisecond); ms > wanted.LeadMs+worthTelling {
		wanted.LeadMs = ms
		w.change(wanted)
	}
}

func (w *wish) present() control.Wish {
	if !w.made {
		return control.Wish{Cap: media.MaxLayers - 1}
	}
	return w.Wish
}

// change reports whether the wish was another.
func (w *wish) change(wanted control.Wish) bool {
	if wanted == w.present() {
		return false
	}
	*w = wish{Wish: wanted, made: true, every: repeatEvery}
	return true
}

// AskForStatus asks the active relay for its view of the link, which comes as a control.KindStatus.
func (v *Viewer) AskForStatus() {
	if l := v.lines.Active; l != nil {
		v.lines.Send(l, control.KindStatus, control.Query{})
	}
}

// repeatWish tells the active relay of the limit, and returns when it next will.
// Only a feed listens, so it begins when the relay has taken up the activation.
func (v *Viewer) repeatWish(now units.Instant) units.Instant {
	w, l := &v.wish, v.lines.Active
	if !w.made || v.playout == nil || l.Pong.Epoch != v.epoch {
		return units.Never
	}
	if w.epoch != v.epoch {
		w.epoch, w.at, w.every = v.epoch, now, repeatEvery
	}
	if now >= w.at {
		v.lines.Send(l, control.KindWish, w.Wish)
		w.at, w.every = now.Add(w.every), min(2*w.every, rarestWish)
	}
	return w.at
}
