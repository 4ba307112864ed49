package viewer

import (
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/control"
	"github.com/steadycast/steadycast/internal/protocol/media"
)

// Progress is how a picture keeps up, for whoever shares its link out.
type Progress struct {
	// Age is that of the next frame, which has yet to come whole. It means nothing until one has, which is Begun.
	Age   time.Duration
	Begun bool
	// Excused says that more room on the link would not bring its picture.
	Excused bool
	Heard   units.Instant // when video or a Pong last came
	Grace   time.Duration
	Layer   media.Layer
	Why     control.Why
}

// Progress returns how its picture keeps up.
func (v *Viewer) Progress(now units.Instant) Progress {
	p := Progress{Grace: v.gate.Grace(), Layer: v.stats.Layer, Why: v.stats.Why}
	p.Age, p.Begun = v.gate.Behind(now)
	l := v.lines.Active
	if l != nil {
		p.Heard = max(v.videoAt, l.PongAt)
	}
	switch {
	case l == nil || l.PongAt == 0:
		p.Excused = !p.Begun || v.lines.Refusal() != nil
	case p.Why.CameraSendsNone(), p.Why == control.NoCodec, p.Why == control.Suspended, v.lines.Better(now) != nil:
		p.Excused = true
	case p.Why == control.LateSource, p.Why == control.TooFar, p.Why == control.FarCamera:
		p.Excused = v.proof.frozen(now)
	}
	return p
}

// Legacy is what one viewer has proved of a link, for another on the same link that takes its place.
type Legacy struct {
	layer media.Layer
	link  []byte
}

// Legacy returns its own.
func (v *Viewer) Legacy() Legacy { return Legacy{v.stats.Layer, v.proof.link} }

// inheritance is a Legacy that the active relay is being told of. Nothing acknowledges it.
type inheritance struct {
	Legacy
	at, until units.Instant
}

// Inherit has its relay go on from another viewer's layer, without proving the link again. That viewer must be giving the layer up.
// Call Advance after it.
func (v *Viewer) Inherit(now units.Instant, l Legacy) {
	v.inherited = inheritance{l, now, now.Add(3 * repeatEvery)}
}

// claimInheritance returns when to call it again.
func (v *Viewer) claimInheritance(now units.Instant) units.Instant {
	h := &v.inherited
	if now >= h.until || v.playout == nil || h.link == nil {
		return units.Never
	}
	if now >= h.at {
		layer := h.layer
		if v.wish.made {
			layer = min(layer, v.wish.Cap)
		}
		v.lines.Send(v.lines.Active, control.KindProof, control.Proof{Layer: layer, Link: h.link, Inherited: true})
		h.at = now.Add(repeatEvery)
	}
	return h.at
}
