package viewer

import (
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/control"
	"github.com/steadycast/steadycast/internal/protocol/media"
)

const (
	// The picture is delayed once late frames have cost it darkEnough. Time with a live picture pays that off at
	// one part in forgiven, so a picture that is dark for under a fifth of the time stays live.
	darkEnough, forgiven = 1500 * time.Millisecond, 4
	// It is live again once frames have come in time for a hold. Late time counts against that unforgiven times over.
	unforgiven = 20
	// The hold doubles whenever a return has not lasted for relapse.
	leastHold, mostHold, relapse = 10 * time.Second, 320 * time.Second, time.Minute
	// A frame that is whole at this age has time for the frame in hand, a decoder and a screen.
	youngEnough = 300 * time.Millisecond
)

// sight is what a viewer can tell, at one moment, of whether a live picture can be had.
type sight uint8

const (
	unknown  sight = iota // no delay would help: the relay, the link or the camera is out, or the device is too slow
	timely                // frames come in time for a live picture
	late                  // they do not
	hopeless              // none ever has, and the relay blames distance or the camera's own delay
)

// autoDelay chooses between a live picture and a delayed one. The two thresholds lie far apart, so it does not flap.
type autoDelay struct {
	grace   time.Duration // that the inspector has agreed to, or zero
	delayed bool

	evidence   time.Duration // for a change
	hold       time.Duration
	seenAt     units.Instant
	returnedAt units.Instant
	tooLateAt  units.Instant // see TooLateToShow
}

// see takes how things have been since it was last called.
func (a *autoDelay) see(now units.Instant, s sight) {
	const longestStep = 250 * time.Millisecond // a longer wait was a sleep
	step := min(now.Sub(a.seenAt), longestStep)
	a.seenAt = now
	switch {
	case s == unknown:
	case a.delayed && s == timely, !a.delayed && s == late:
		a.evidence += step
	case a.delayed:
		a.evidence -= unforgiven * step
	case s == hopeless:
		a.evidence += forgiven * step
	default:
		a.evidence -= step / forgiven
	}
	a.evidence = max(a.evidence, 0)

	switch {
	case a.delayed && a.evidence >= a.hold:
		a.delayed, a.evidence, a.returnedAt = false, 0, now
	case !a.delayed && a.evidence >= darkEnough:
		if a.returnedAt == 0 || now.Sub(a.returnedAt) >= relapse {
			a.hold = 0
		}
		a.delayed, a.evidence, a.hold = true, 0, min(max(2*a.hold, leastHold), mostHold)
	}
}

// AllowDelay lets the picture be up to so old for as long as no live one can be had. Zero withdraws that.
// It does nothing to a viewer whose Config has a Delay. Call Advance after it.
func (v *Viewer) AllowDelay(delay time.Duration) {
	if v.auto.grace = media.GraceFor(delay); v.auto.grace == 0 {
		v.auto = autoDelay{}
	}
}

// TooLateToShow says that the frame which is being delivered follows others that were in time here, and too old at the screen.
// A frame takes lead to get there. Unlike other methods, it may be called from Deliver.
func (v *Viewer) TooLateToShow(now units.Instant, lead time.Duration) {
	v.auto.tooLateAt = now
	v.wish.askForLead(lead)
}

// chooseDelay asks the relay for the grace that the picture needs now.
func (v *Viewer) chooseDelay(now units.Instant) {
	if media.GraceFor(v.config.Delay) != 0 {
		return
	}
	if v.auto.grace != 0 {
		v.auto.see(now, v.sight(now))
	}
	var grace time.Duration
	if v.auto.delayed {
		grace = v.auto.grace
	}
	if grace == v.lines.Grace {
		return
	}
	v.lines.Grace = grace
	v.gate.Ask(now, grace)
	if l := v.lines.Active; l != nil && v.playout != nil {
		v.refitLease(l)
		l.PingNow()
	}
}

func (v *Viewer) sight(now units.Instant) sight {
	const lately = time.Second
	l := v.lines.Active
	if l == nil || v.playout == nil || now.Sub(l.PongAt) > lately || now.Sub(v.unshownAt) < 2*lately {
		return unknown
	}
	why := l.Pong.Why
	age, anyCame := v.gate.Behind(now)
	switch distant := why == control.TooFar || why == control.FarCamera || why == control.LateSource; {
	case why.CameraSendsNone(), why == control.NoCodec, why == control.Suspended, why == control.Paused, v.wish.Paused:
		return unknown
	case v.gate.Grace() == 0 && now.Sub(v.auto.tooLateAt) < freeze:
		return late
	case v.gate.Grace() > 0 && anyCame && age <= youngEnough, v.gate.Grace() == 0 && anyCame && !v.proof.frozen(now):
		return timely
	case distant && !anyCame:
		return hopeless
	case v.auto.delayed, distant, why == control.TooSlow, why == control.NoLease:
		return late
	case now.Sub(l.PongAt) < lately/2 && v.videoAt > max(v.proof.last, v.proof.activated).Add(freeze) && now.Sub(v.videoAt) < lately:
		return late // video comes, and none of it can be shown
	}
	return unknown
}
