package feed

import (
	"math"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/bwe"
	"github.com/steadycast/steadycast/internal/bwe/selector"
	"github.com/steadycast/steadycast/internal/protocol/control"
	"github.com/steadycast/steadycast/internal/protocol/media"
	"github.com/steadycast/steadycast/internal/protocol/wire"
)

const (
	// With less than thinSlack left over, jitter alone makes some of the base layer's frames late.
	thinSlack = 25 * time.Millisecond
	// Such a picture is given up at its thinBreaks'th break, each within breakMemory of the last.
	thinBreaks, breakMemory = 3, 10 * time.Second
	// It is tried again once its slack has grown by more than the measurements wobble.
	wobble = 10 * time.Millisecond
)

// shortage stops the video of a viewer whose frames cannot be on time even with empty
// queues, because of the source's delay and the distance. To send on would flash a
// picture now and then, and each try would cost the camera a keyframe.
//
// It takes both the sum and a broken picture to stop the video, since the sum is rough.
// The sum alone starts it again, so nothing is tried that is bound to fail.
type shortage struct {
	on       bool
	needs    time.Duration // the slack at which it ends
	breaks   int
	brokenAt units.Instant
}

// update takes the base layer's slack, and when a frame was last too late to send or show.
func (s *shortage) update(slack time.Duration, brokenAt units.Instant) {
	switch {
	case slack >= thinSlack || s.on && slack >= s.needs:
		*s = shortage{brokenAt: brokenAt}
	case s.on || brokenAt == s.brokenAt:
	default:
		if brokenAt.Sub(s.brokenAt) > breakMemory {
			s.breaks = 0
		}
		s.breaks, s.brokenAt = s.breaks+1, brokenAt
		s.on, s.needs = slack < 0 || s.breaks >= thinBreaks, max(slack, 0)+wobble
	}
}

// budgetTime tells the policy how long each layer's keyframes may take to cross the link.
func (ch *chooser) budgetTime(now units.Instant) {
	if l := ch.track.stream.layer; l != media.NoLayer {
		ch.plan.view.KeyframeDue = ch.link.Camera.Tracks[l].NextKeyframe()
	}
	p := ch.track.stream.pending()
	ch.plan.view.InKeyframe = p != nil && p.Keyframe
	// A late keyframe is a freeze, so both links' jitter is allowed for. The round trip is its least, three deviations under its mean.
	usable := ch.link.deadline() - gateSlack - ch.link.transit() - 3*ch.jitter()
	var slack slacks
	for l := range ch.plan.view.KeyframeRoom {
		arrival := ch.link.Camera.Arrival(now, media.Layer(l))
		left := usable - arrival.Jitter - ch.repairTime(now, media.Layer(l))
		if ch.plan.view.KeyframeRoom[l] = left - arrival.First; arrival.Whole > left || left-arrival.First < thinSlack {
			ch.plan.view.KeyframeRoom[l] = 0 // the camera's own link takes too long over it, or even a probe's queue would
		}
		if media.Layer(l) > max(ch.track.stream.layer, ch.plan.decision.Layer, media.Base) {
			ch.plan.view.KeyframeRoom[l] = max(0, ch.plan.view.KeyframeRoom[l]-ch.climbMargin())
		}
		slack[l] = left - arrival.Whole
		if ch.plan.decision.Tight && ch.plan.decision.Pace > 0 {
			slack[l] = min(slack[l], left-arrival.First-ch.plan.served(ch.plan.decision.Pace).TimeFor(onWire(ch.plan.view.Ladder[l].Keyframe)))
		}
	}
	ch.limitByTime(now, &slack)
}

// climbMargin returns how much more time a layer's keyframes need for it to be taken than to be kept. With jitter
// the room is read a little longer now and then, and a viewer who waits for it would climb by the best of all readings.
// That is worth a try nearby. But for one who needs a credit, a late keyframe is a freeze of a long round trip.
func (ch *chooser) climbMargin() time.Duration {
	if ch.link.credited == 0 {
		return 0
	}
	const smooth = 1500 * time.Microsecond // the noise that packets' own sizes make
	return min(4*max(ch.link.Gauge.Noise-smooth, 0), wobble)
}

// tooFarFor reports whether distance leaves a layer's keyframes, which have that slack, less than they need to spare.
// A link whose limit is not known is taken at the rate that it has proved, as it is for a climb.
func (ch *chooser) tooFarFor(l media.Layer, slack, needs time.Duration) bool {
	if capacity := ch.link.capacity(); capacity > 0 {
		slack = min(slack, ch.plan.view.KeyframeRoom[l]-capacity.TimeFor(onWire(ch.plan.view.Ladder[l].Keyframe)))
	}
	return slack < needs && ch.plan.view.Room-needs < ampleRoom
}

// jitter returns the link's own share of the gauge's noise. On a thin link the rest is our
// packets waiting for each other, which the time that a keyframe takes already counts.
func (ch *chooser) jitter() time.Duration {
	noise := ch.link.Gauge.Noise
	if ch.plan.view.Room >= ampleRoom || !ch.plan.decision.Tight || ch.plan.decision.Pace == 0 {
		return noise
	}
	own := ch.plan.decision.Pace.TimeFor(wire.MaxPayload / 2)
	return time.Duration(math.Sqrt(max(0, float64(noise*noise-own*own))))
}

// checkTime amends the policy's decision where it is time, and not the link's rate, that is short.
func (ch *chooser) checkTime(now units.Instant) {
	d, ladder := &ch.plan.decision, &ch.plan.view.Ladder
	lowest := ladder.Highest(media.Base)
	if lowest == media.NoLayer {
		return
	}
	if age := ch.link.Camera.Late(now); age > 0 && (ch.link.Grace == 0 || age+ch.link.transit() > ch.link.deadline()) { // its frames are for others
		*d = bwe.Decision{Layer: media.NoLayer, Next: min(d.Next, now.Add(knockEvery))}
		d.Why, d.Climbing = ch.blame(age)
		return
	}
	arrival := ch.link.Camera.Tracks[lowest].Arrival(now)
	ch.shortage.update(ch.link.deadline()-gateSlack-ch.link.transit()-arrival.Whole, max(ch.plan.view.Broken, ch.track.stream.missedAt))
	ch.plan.outOfTime = ch.shortage.on
	if ch.shortage.on {
		*d = bwe.Decision{Layer: media.NoLayer, Next: d.Next}
		d.Why, d.Climbing = ch.blame(arrival.Whole)
	} else if next := ladder.Above(d.Layer); d.Layer != media.NoLayer && next != media.NoLayer && ch.lacksOnlyTime(now, next) {
		d.Why, d.Climbing = ch.blame(ch.link.Camera.Arrival(now, next).Whole)
	}
}

// watchSource adds to a demand what it takes to see a late source be on time again. Without that, a relay
// that pulls the camera would be sent nothing, and go by what it measured in a dip until that had lapsed.
func (ch *chooser) watchSource(now units.Instant, d Demand) Demand {
	// Only a keyframe can start the layer again, or show how long one takes now. Few are asked for, since all who watch pay for them.
	const askEvery, askFor = 3 * time.Second, 300 * time.Millisecond
	lowest := ch.plan.view.Ladder.Highest(media.Base)
	d.Layers = d.Layers.With(lowest)
	if lowest != media.NoLayer && ch.link.Camera.Tracks[lowest].Arrival(now).Whole > media.Deadline && time.Duration(now)%askEvery < askFor {
		d.Keyframe = lowest
	}
	return d
}

// lacksOnlyTime reports whether a layer is withheld for its keyframes' sake, where the link may have room for its rate.
func (ch *chooser) lacksOnlyTime(now units.Instant, l media.Layer) bool {
	rung, room := ch.plan.view.Ladder[l], ch.plan.view.KeyframeRoom[l]
	withheld := ch.plan.view.Ceilings.Binding(now, selector.Timing, l) != 0
	switch {
	case ch.plan.decision.Climbing:
		return room <= 0 || withheld
	case ch.plan.decision.Why == control.Link:
		capacity := ch.link.capacity()
		return capacity.Times(selector.Share) >= selector.Wire(rung) && (capacity.TimeFor(onWire(rung.Keyframe)) > room || withheld)
	}
	return false
}

// blame names what takes most of the time of frames that reach the relay at that age.
// It points to --max-asymmetry only where that could help.
func (ch *chooser) blame(age time.Duration) (why control.Why, climbing bool) {
	switch {
	case age > ch.link.transit() && ch.link.Camera.Haul > age/2:
		return control.FarCamera, false
	case age > ch.link.transit():
		return control.LateSource, false
	case (ch.link.Asymmetry == 0 || ch.link.proxied()) && age+ch.link.Gauge.RTT/2 < media.Deadline:
		return control.TooFar, false
	case ch.link.mayCredit() && ch.link.credited == 0 && ch.link.wayBack.Hopeful():
		return control.Starting, true
	case ch.shortage.on:
		return control.TooSlow, false
	}
	return control.Link, false
}
