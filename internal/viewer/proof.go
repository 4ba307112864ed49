package viewer

import (
	"time"

	"github.com/steadycast/steadycast/internal/control"
	"github.com/steadycast/steadycast/internal/media"
	"github.com/steadycast/steadycast/internal/units"
)

const (
	// A layer is proven by provenAfter of frames with no gap of freeze. Both
	// are a little stricter than the promise, which another clock judges.
	provenAfter = 2100 * time.Millisecond
	freeze      = 190 * time.Millisecond
	// A freeze that begins within aftermath of a fault may be its doing.
	aftermath = 3 * time.Second
)

// proof is what the viewer carries from one relay to the next.
type proof struct {
	link   []byte      // the last relay's knowledge of the link
	proven media.Layer // never above the layer being delivered
	layer  media.Layer
	since  units.Instant // of the unbroken run on layer
	last   units.Instant
	// faulted is when a relay was last left, or seemed at fault.
	faulted units.Instant
}

// allows reports whether a frame may be shown. A picture that a relay's fault
// has frozen must not come back on an unproven layer. The relay tries to see to
// that, but cannot know what was lost on the way, so the viewer has the last word.
func (p *proof) allows(now units.Instant, frame media.Frame) bool {
	restarts := frame.Keyframe && p.last.Sub(p.faulted) < aftermath && now.Sub(p.last) > freeze
	return !restarts || frame.Layer <= p.proven
}

func (p *proof) delivered(now units.Instant, layer media.Layer) {
	layer = max(layer, media.Base)
	if layer != p.layer || now.Sub(p.last) > freeze {
		p.layer, p.since = layer, now
	}
	p.last = now
	if layer < p.proven || now.Sub(p.since) >= provenAfter {
		p.proven = layer
	}
}

func (p *proof) message() control.Proof { return control.Proof{Layer: p.proven, Link: p.link} }
