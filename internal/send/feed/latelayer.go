package feed

import (
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/bwe/selector"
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
	needs    time.Duration // the slack at which its ceiling is lifted
	margin   time.Duration // so much slack counts as none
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

// lateFromAfar is late for a viewer whose complaint takes longer than the deadline to come. It is given the time
// of the sending that was complained of. The picture is frozen for all that time, so each counts twice.
func (l *lateLayer) lateFromAfar(sent units.Instant, layer media.Layer, keyframe units.Instant) {
	was := l.keyframe
	if l.late(sent, layer, keyframe); l.keyframe != was {
		l.forgiven = l.forgiven.Add(lateEvery)
	}
}

// latePassed is late for a passed layer, whose next keyframe is as large and is soon due. One is enough.
// Its encoder does not make the frames after a keyframe smaller, so those can be late though the sum leaves some slack.
func (l *lateLayer) latePassed(now units.Instant, layer media.Layer, keyframe units.Instant) {
	const margin = 80 * time.Millisecond
	was := l.keyframe
	if l.late(now, layer, keyframe); l.keyframe != was {
		l.forgiven, l.margin = now.Add(mostLate*lateEvery), margin
	}
}

// update takes the time that each layer's keyframes have to spare.
func (l *lateLayer) update(now units.Instant, slacks *slacks, c *selector.Ceilings) {
	switch slack := slacks[l.layer]; {
	case l.forgiven.Sub(now) > (mostLate-1)*lateEvery && slack < l.margin+wobble:
		l.forgiven, l.needs = now, max(slack, 0)+l.margin+wobble
		c.Withhold(selector.LateKeyframes, l.layer, now.Add(lateFor))
	case slack >= l.needs || l.needs == 0: // or another layer has been late since
		c.Lift(selector.LateKeyframes)
	}
}

// limitLateLayer keeps that ceiling. On a link that has fallen under a layer its keyframes are
// late for another reason, and were it withheld no probe would find the link's return.
func (ch *chooser) limitLateLayer(now units.Instant, slacks *slacks) {
	l, c := &ch.lateLayer, &ch.plan.view.Ceilings
	if (now < l.forgiven || c.Holds(now, selector.LateKeyframes)) && ch.plan.decision.Tight && ch.link.capacity() < ch.plan.view.Ladder[l.layer].Rate {
		l.forgiven = now
		c.Lift(selector.LateKeyframes)
	}
	if now < l.forgiven && l.layer == ch.track.stream.layer && slacks[l.layer] < wobble {
		ch.plan.view.Hold = true // a probe would put more frames in doubt, and each calls for a keyframe that has no time either
	}
	l.update(now, slacks, c)
}

// noteLate blames the layer for a picture that has stopped, unless the relay itself was held up.
// A doubt is not enough: the viewer may have had a millisecond more than the relay reckons.
func (ch *chooser) noteLate(now units.Instant) {
	if !ch.link.lag.recent(now) {
		if l := ch.track.stream.layer; l != media.NoLayer && ch.plan.view.Ladder[l].Passed {
			ch.lateLayer.latePassed(now, l, ch.track.stream.keyframeSent)
		} else if ch.link.credited > 0 {
			ch.lateLayer.lateFromAfar(now.Add(-ch.link.Gauge.RTT), ch.track.stream.layer, ch.track.stream.keyframeSent)
		} else {
			ch.lateLayer.late(now, ch.track.stream.layer, ch.track.stream.keyframeSent)
		}
		ch.track.trial.doubt(now, ch.track.stream.layer)
	}
}
