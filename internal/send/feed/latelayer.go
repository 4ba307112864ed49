package feed

import (
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/media"
)

const (
	// A layer is given up when its keyframes have been late mostLate times more than once in lateEvery.
	// Fewer freezes than that cost a viewer less than a lower layer does.
	mostLate, lateEvery = 4, 15 * time.Second
	// It is tried again after lateFor in any case: the promise is of four changes in that time.
	lateFor = 5 * time.Minute
)

// lateLayer withholds a layer whose keyframes keep coming late, where the sum of the delays says
// that they have no time to spare. That sum is good to a few milliseconds, so a layer may be taken
// that just misses. Its picture then freezes at most keyframes, while the link has room for it.
type lateLayer struct {
	layer    media.Layer   // that was last late
	keyframe units.Instant // when its late keyframe was sent, so that each counts once
	forgiven units.Instant // when all will have been forgotten

	until units.Instant // the layer is withheld
	needs time.Duration // unless its slack grows to this
}

// late notes that a frame of a layer was late, after the keyframe sent then.
func (l *lateLayer) late(now units.Instant, layer media.Layer, keyframe units.Instant) {
	if layer <= media.Base || keyframe == l.keyframe || now.Sub(keyframe) > verdict {
		return
	}
	if layer != l.layer {
		*l = lateLayer{layer: layer}
	}
	l.keyframe, l.forgiven = keyframe, max(l.forgiven, now).Add(lateEvery)
}

// update takes the time that each layer's keyframes have to spare, and returns the one to withhold, or zero.
func (l *lateLayer) update(now units.Instant, slacks *[media.MaxLayers]time.Duration) media.Layer {
	switch slack := slacks[l.layer]; {
	case l.forgiven.Sub(now) > (mostLate-1)*lateEvery && slack < wobble:
		l.forgiven, l.until, l.needs = now, now.Add(lateFor), max(slack, 0)+wobble
	case slack >= l.needs:
		l.until = 0
	}
	if now < l.until {
		return l.layer
	}
	return 0
}

// withheld returns the layer to withhold, or zero. On a link that has fallen under a layer its
// keyframes are late for another reason, and were it withheld no probe would find the link's return.
func (f *Feed) withheld(now units.Instant, slacks *[media.MaxLayers]time.Duration) media.Layer {
	l := &f.lateLayer
	if max(l.forgiven, l.until) > now && f.decision.Tight && f.capacity() < f.view.Ladder[l.layer].Rate {
		l.forgiven, l.until = now, 0
	}
	if now < l.forgiven && l.layer == f.stream.layer && slacks[l.layer] < wobble {
		f.view.Hold = true // a probe would put more frames in doubt, and each calls for a keyframe that has no time either
	}
	return l.update(now, slacks)
}

// noteLate blames the layer for a picture that has stopped, unless the relay itself was held up.
// A doubt is not enough: the viewer may have had a millisecond more than the relay reckons.
func (f *Feed) noteLate(now units.Instant) {
	if now.Sub(f.delayed) > stallMemory {
		f.lateLayer.late(now, f.stream.layer, f.stream.keyframeSent)
		f.trial.doubt(now, f.stream.layer)
	}
}
