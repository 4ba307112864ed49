package feed

import (
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/media"
)

const (
	// proofTime, with two round trips, is how long a new address is waited for.
	proofTime = 100 * time.Millisecond
	// After a wait in vain the next is a long way off, or anyone who can forge
	// an address could keep the picture stopped.
	wary = 10 * time.Second
	// sizeRoom is for frames that are larger than usual. With under leastRoom, to send them only delays the keyframe.
	sizeRoom, leastRoom = 30 * time.Millisecond, 15 * time.Millisecond
)

// move is a viewer's change of address. Nothing may go to the new one until it
// has answered a challenge, and what goes to the old one is lost. That round
// trip is the time in which to get ready whatever the viewer will need.
type move struct {
	heldUntil units.Instant // zero once the address is proved
}

// Moving says that the viewer has been heard from an address not yet proved.
// If what it has missed would come too late by then, a keyframe is asked for now.
func (f *Feed) Moving(now units.Instant) {
	if f.link.move.heldUntil != 0 && now.Sub(f.link.move.heldUntil) < wary {
		return
	}
	f.link.move.heldUntil = now.Add(2*f.link.Gauge.RTT + proofTime)
	f.link.Pacer.Cut()
}

// Moved says that the viewer's new address is proved. What is unacknowledged
// went to the old one, and waiting to be told so would cost another round trip.
func (f *Feed) Moved(now units.Instant) {
	f.track.abandonMissed(now, now)
	f.link.move = move{}
	if f.link.Steered && f.track.stream.layer != media.NoLayer && f.link.Ledger.Acked() == 0 {
		f.signals.announce(now) // the viewer has not heard which layer its first keyframe is, and would refuse it
	}
	f.Resend(0, units.Never)
	f.link.Ledger.WriteOff()
	f.link.policy.Interrupt(0, now)
}

// awaitMove returns until when the feed waits for a new address.
func (tr *track) awaitMove(now units.Instant) units.Instant {
	if until := tr.link.move.heldUntil; now < until {
		tr.abandonMissed(now, max(now, until.Add(-tr.link.Gauge.RTT-proofTime)))
	}
	return tr.link.move.heldUntil
}

// abandonMissed gives up what is unacknowledged, if it would be late when sent at resume.
func (tr *track) abandonMissed(now, resume units.Instant) {
	r, late := &tr.repairs, false
	for n := r.Log.Tail(); n < r.Log.Head(); n++ {
		p := r.Log.At(n)
		if p.Layer == media.NoLayer || !tr.link.unheardOf(p) || p.Tries == maxTries {
			continue
		}
		if !late && tr.worthResending(resume, p.Layer, tr.link.Camera.Tracks[p.Layer].At(p.Index)) {
			return
		}
		late, p.Tries = true, maxTries
	}
	if late && tr.stream.layer != media.NoLayer {
		tr.stream.stop()
		tr.plan.decision.Next = now
		tr.link.Counts.LateFrames++
	}
}

// worthResending reports whether the first packet that was missed, if it is still held, may be
// in time when sent at resume. If it only just may, a keyframe is got ready as well.
func (tr *track) worthResending(resume units.Instant, layer media.Layer, first *media.Packet) bool {
	if first == nil {
		return false
	}
	spare := tr.link.deadline() - resume.Add(tr.link.transit()+tr.pacing.crossing(layer, first.Keyframe)).Sub(first.Captured)
	if spare > leastRoom && spare <= sizeRoom {
		tr.outlook.doubt(first.Captured, first.Captured.Add(verdict))
	}
	return spare > leastRoom
}

// crossing returns how long a frame takes to be paced out.
func (pc *pacing) crossing(layer media.Layer, keyframe bool) time.Duration {
	rung := &pc.plan.view.Ladder[layer]
	if keyframe {
		return pc.linkRate().TimeFor(rung.Keyframe)
	}
	return pc.linkRate().TimeFor(rung.Rate.In(rung.Interval))
}
