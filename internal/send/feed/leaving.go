package feed

import (
	"time"

	"github.com/steadycast/steadycast/internal/protocol/media"
)

// leaving takes a far viewer a layer lower for a drain, if its keyframes will not have the time. A handover
// takes several, and the last comes by way of the next relay, which pulls the camera from this one.
type leaving struct {
	on     bool
	detour time.Duration
	layer  media.Layer // that is withheld, or zero
}

// Leaving says that the relay drains, and how much later frames will come by way of the viewer's next.
func (f *Feed) Leaving(detour time.Duration) { f.leaving.on, f.leaving.detour = true, detour }

// leftForHandover takes the time that each layer's keyframes have to spare, and returns the one to withhold, or zero.
// The sum has the benefit of the doubt, but not over TCP, where the next connection's window has carried no video.
func (f *Feed) leftForHandover(slacks *[media.MaxLayers]time.Duration) media.Layer {
	v, l := &f.leaving, f.stream.layer
	if !v.on || v.layer != 0 || l <= media.Base || !f.Steered {
		return v.layer
	}
	needs := v.detour - wobble
	if f.overTCP() {
		needs = v.detour
	}
	if f.tooFarFor(l, slacks[l], needs) {
		v.layer = l
	}
	return v.layer
}
