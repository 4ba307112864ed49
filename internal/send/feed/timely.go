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
func (f *Feed) budgetTime(now units.Instant) {
	if l := f.stream.layer; l != media.NoLayer {
		f.view.KeyframeDue = f.Camera.Tracks[l].NextKeyframe()
	}
	p := f.stream.pending()
	f.view.InKeyframe = p != nil && p.Keyframe
	// A late keyframe is a freeze, so both links' jitter is allowed for. The round trip is its least, three deviations under its mean.
	usable := f.deadline() - gateSlack - f.transit() - 3*f.jitter()
	var slack slacks
	for l := range f.view.KeyframeRoom {
		arrival := f.Camera.Arrival(now, media.Layer(l))
		left := usable - arrival.Jitter
		if f.view.KeyframeRoom[l] = left - arrival.First; arrival.Whole > left || left-arrival.First < thinSlack {
			f.view.KeyframeRoom[l] = 0 // the camera's own link takes too long over it, or even a probe's queue would
		}
		if media.Layer(l) > max(f.stream.layer, f.decision.Layer, media.Base) {
			f.view.KeyframeRoom[l] = max(0, f.view.KeyframeRoom[l]-f.climbMargin())
		}
		slack[l] = left - arrival.Whole
		if f.decision.Tight && f.decision.Pace > 0 {
			slack[l] = min(slack[l], left-arrival.First-f.served(f.decision.Pace).TimeFor(onWire(f.view.Ladder[l].Keyframe)))
		}
	}
	f.limitByTime(now, &slack)
}

// climbMargin returns how much more time a layer's keyframes need for it to be taken than to be kept. With jitter
// the room is read a little longer now and then, and a viewer who waits for it would climb by the best of all readings.
// That is worth a try nearby. But for one who needs a credit, a late keyframe is a freeze of a long round trip.
func (f *Feed) climbMargin() time.Duration {
	if f.credited == 0 {
		return 0
	}
	const smooth = 1500 * time.Microsecond // the noise that packets' own sizes make
	return min(4*max(f.Gauge.Noise-smooth, 0), wobble)
}

// tooFarFor reports whether distance leaves a layer's keyframes, which have that slack, less than they need to spare.
// A link whose limit is not known is taken at the rate that it has proved, as it is for a climb.
func (f *Feed) tooFarFor(l media.Layer, slack, needs time.Duration) bool {
	if capacity := f.capacity(); capacity > 0 {
		slack = min(slack, f.view.KeyframeRoom[l]-capacity.TimeFor(onWire(f.view.Ladder[l].Keyframe)))
	}
	return slack < needs && f.view.Room-needs < ampleRoom
}

// jitter returns the link's own share of the gauge's noise. On a thin link the rest is our
// packets waiting for each other, which the time that a keyframe takes already counts.
func (f *Feed) jitter() time.Duration {
	noise := f.Gauge.Noise
	if f.view.Room >= ampleRoom || !f.decision.Tight || f.decision.Pace == 0 {
		return noise
	}
	own := f.decision.Pace.TimeFor(wire.MaxPayload / 2)
	return time.Duration(math.Sqrt(max(0, float64(noise*noise-own*own))))
}

// checkTime amends the policy's decision where it is time, and not the link's rate, that is short.
func (f *Feed) checkTime(now units.Instant) {
	d, ladder := &f.decision, &f.view.Ladder
	lowest := ladder.Highest(media.Base)
	if lowest == media.NoLayer {
		return
	}
	if age := f.Camera.Late(now); age > 0 && (f.Grace == 0 || age+f.transit() > f.deadline()) { // its frames are for others
		*d = bwe.Decision{Layer: media.NoLayer, Next: min(d.Next, now.Add(knockEvery))}
		d.Why, d.Climbing = f.blame(age)
		return
	}
	arrival := f.Camera.Tracks[lowest].Arrival(now)
	f.shortage.update(f.deadline()-gateSlack-f.transit()-arrival.Whole, max(f.view.Broken, f.stream.missedAt))
	if f.shortage.on {
		*d = bwe.Decision{Layer: media.NoLayer, Next: d.Next}
		d.Why, d.Climbing = f.blame(arrival.Whole)
	} else if next := ladder.Above(d.Layer); d.Layer != media.NoLayer && next != media.NoLayer && f.lacksOnlyTime(now, next) {
		d.Why, d.Climbing = f.blame(f.Camera.Arrival(now, next).Whole)
	}
}

// watchSource adds to a demand what it takes to see a late source be on time again. Without that, a relay
// that pulls the camera would be sent nothing, and go by what it measured in a dip until that had lapsed.
func (f *Feed) watchSource(now units.Instant, d Demand) Demand {
	// Only a keyframe can start the layer again, or show how long one takes now. Few are asked for, since all who watch pay for them.
	const askEvery, askFor = 3 * time.Second, 300 * time.Millisecond
	lowest := f.view.Ladder.Highest(media.Base)
	d.Layers = d.Layers.With(lowest)
	if lowest != media.NoLayer && f.Camera.Tracks[lowest].Arrival(now).Whole > media.Deadline && time.Duration(now)%askEvery < askFor {
		d.Keyframe = lowest
	}
	return d
}

// lacksOnlyTime reports whether a layer is withheld for its keyframes' sake, where the link may have room for its rate.
func (f *Feed) lacksOnlyTime(now units.Instant, l media.Layer) bool {
	rung, room := f.view.Ladder[l], f.view.KeyframeRoom[l]
	withheld := f.view.Ceilings.Binding(now, selector.Timing, l) != 0
	switch {
	case f.decision.Climbing:
		return room <= 0 || withheld
	case f.decision.Why == control.Link:
		capacity := f.capacity()
		return capacity.Times(selector.Share) >= selector.Wire(rung) && (capacity.TimeFor(onWire(rung.Keyframe)) > room || withheld)
	}
	return false
}

// blame names what takes most of the time of frames that reach the relay at that age.
// It points to --max-asymmetry only where that could help.
func (f *Feed) blame(age time.Duration) (why control.Why, climbing bool) {
	switch {
	case age > f.transit() && f.Camera.Haul > age/2:
		return control.FarCamera, false
	case age > f.transit():
		return control.LateSource, false
	case (f.Asymmetry == 0 || f.proxied()) && age+f.Gauge.RTT/2 < media.Deadline:
		return control.TooFar, false
	case f.mayCredit() && f.credited == 0 && f.wayBack.Hopeful():
		return control.Starting, true
	case f.shortage.on:
		return control.TooSlow, false
	}
	return control.Link, false
}
