package feed

import (
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/control"
	"github.com/steadycast/steadycast/internal/protocol/media"
	"github.com/steadycast/steadycast/internal/protocol/wire"
	"github.com/steadycast/steadycast/internal/send"
)

const (
	// longestFrame keeps the gap between two frames from becoming a freeze.
	longestFrame = 120 * time.Millisecond
)

// send sends all that is due, repairs first, and returns when more will be.
func (f *Feed) send(now units.Instant) units.Instant {
	f.Pacer.Strained, f.view.Saturated = f.Trains.Strained()
	f.tellExpiry()
	windowOpens, stalled := f.carrier.opens(now)
	for {
		oldest, echo := f.oldestOnTime(now), f.repairs.releaseEchoes(now)
		f.dropLate(now, oldest)
		if !f.leased(now) {
			return units.Never // only the viewer can renew it
		}
		if f.unvouched(now) || f.mistakable() {
			f.Pacer.Cut()
			return now.Add(creditRetry)
		}
		if until := f.awaitMove(now); until > now {
			return until
		}
		f.nudge(now)
		if until := f.blockedUntil(now); until > now {
			f.Pacer.Cut()
			return min(until, f.knock(now))
		}
		if windowOpens > now {
			f.Pacer.Cut()
			return windowOpens
		}
		if until := f.openingUntil(now); until > now {
			return until
		}
		if stalled > now {
			return stalled
		}
		if until := f.carrier.takes(now); until > now {
			return until
		}
		if f.stream.switching() && f.stream.trySwitch(now, f.oldestKeyframe(now, oldest), f.decision.Urgent) && f.Steered {
			f.announce(now)
			f.switched, f.proofChecked = true, 0
		}
		due, held := f.atSeam(now)
		if !held {
			due = f.sendOne(now)
		}
		if due > now && f.dark() && !held && f.Pacer.Train().ID == 0 {
			due = min(due, f.knock(now))
		}
		if due > now {
			return min(due, echo, f.testWayBack(now), f.probeOpening(now))
		}
	}
}

// dark reports whether it is the link that keeps the viewer from a picture. A stream
// whose camera has restarted meanwhile has never begun, and so is not broken.
func (f *Feed) dark() bool {
	return (f.stream.broken() || f.shortage.on || f.decision.Why == control.TooSlow) && f.decision.Why != control.NoCamera
}

// knock draws a report from a link that is being sent nothing else, and returns
// when to do so again. Without one, nobody would learn that its queue has gone.
func (f *Feed) knock(now units.Instant) units.Instant {
	if now.Sub(f.LastSent) >= knockEvery {
		f.sendPadding(now, 0, !f.Steered) // GStreamer reports only at a marker
	}
	return max(f.LastSent, now.Add(-knockEvery/2)).Add(knockEvery)
}

// sendOne sends the packet whose turn it is and returns now, or returns when
// there may be one.
func (f *Feed) sendOne(now units.Instant) units.Instant {
	inTrain := f.Pacer.Follow(now, f.train(), f.Trains.Pressed())
	if inTrain && (f.troubled(now) || f.overfilled(now) || !f.mayPad(now)) {
		f.Pacer.Cut()
		inTrain = false
	}
	due := units.Never
	if !f.Pacer.OwesPadding(now) || !f.canPad() {
		if n, lost := f.repairs.Pending(); lost != nil {
			p := f.Video(lost)
			if due = f.Pacer.Due(now, send.Header+units.Bytes(len(p.Payload)), true); due <= now {
				f.sendRepair(now, n, lost)
				return now
			}
			return due
		}
		if f.owesParity(now) {
			if due = f.Pacer.Due(now, send.Header+wire.MaxPayload, true); due <= now {
				f.sendParity(now)
				return now
			}
			return due
		}
		if p := f.stream.pending(); p != nil {
			if due = f.stream.heldUntil(p); due <= now {
				hurry := f.spareFrame(now, p)
				if due = f.Pacer.Due(now, send.Header+units.Bytes(len(p.Payload)), true); due <= now || hurry {
					f.sendVideo(now, p)
					return now
				}
				return due
			}
		}
	}
	if !inTrain && f.hasIdleTimeForParity(now) {
		if due = f.Pacer.Due(now, send.Header+wire.MaxPayload, true); due <= now {
			f.sendParity(now)
			return now
		}
	}
	if !inTrain || !f.canPad() {
		return due
	}
	if padding := f.Pacer.Due(now, f.Pacer.Train().Packet, false); padding > now {
		return min(due, padding)
	}
	if f.windowIsFull() {
		return min(due, now.Add(unsentRetry))
	}
	// Where parity is wanted at all, it makes better padding than zeros do.
	size := f.Pacer.Train().Packet
	if f.protection.share != 0 && f.sendParity(now) {
		size = send.Header + wire.MaxPayload
	} else {
		f.sendPadding(now, size, false)
	}
	f.padding.sent(now, size)
	return now
}

// troubled reports whether the picture needs all that the link has, and a probe must wait.
func (f *Feed) troubled(now units.Instant) bool {
	if f.Pacer.Train().Plain && f.stream.layer == media.NoLayer { // it opens TCP's window for the keyframe
		return false
	}
	return f.stream.broken() && f.stream.switching() || f.outlook.inDoubt(now)
}

// overfilled reports whether a train has built all the queue that the picture can bear.
// The reports would say so only a round trip later.
func (f *Feed) overfilled(now units.Instant) bool {
	return f.decision.Bearable != 0 && f.decision.Tight && f.bottleneck.wait(now) > f.decision.Bearable
}

// spareFrame ends a train that would make a frame late, or hold a keyframe back for too long.
//
// Where frames always come with little time to spare, each would end the train, and no
// probe would ever finish. It reports whether the frame should go ahead of its turn instead.
func (f *Feed) spareFrame(now units.Instant, p *media.Packet) (hurry bool) {
	rate := f.Pacer.Train().Rate
	if f.Pacer.Train().Guard != 0 {
		rate = f.Pacer.Train().Guard
	}
	if rate == 0 {
		return false
	}
	rung := &f.view.Ladder[f.stream.layer]
	turn := max(now, f.Pacer.Due(now, 0, true)) // after what has gone ahead of its own
	late := f.spare(p.Captured, turn.Add(f.queued(now)+rate.TimeFor(f.stream.restOfFrame(rung)))) < f.Gauge.Margin()
	// On a shared link neighbours' trains run at the same time, and their queue is yet to be reported.
	habitual := f.view.Room < ampleRoom/2 && !f.decision.Shared
	if late && habitual && !p.Keyframe && f.spare(p.Captured, now.Add(f.queued(now))) > f.Gauge.Margin() {
		return true
	}
	// Where parity stands in for repairs, a frame that waits is also one that goes unguarded.
	exposed := f.protection.byChance() && f.stream.backlog(now) > f.protection.spare/3 && rate < f.protection.room.video+f.protection.rate
	if late || exposed || p.Keyframe && rate.TimeFor(rung.Keyframe) > longestFrame && !f.mustOutlastKeyframes() {
		f.Pacer.Cut()
	}
	return false
}

// mustOutlastKeyframes reports whether the train is one to empty a policer's bucket, which takes longer than the
// camera leaves between two keyframes. Were each to end it, a limit that holds a viewer to the base layer would never be lifted,
// and nor would a policer that has risen be searched again.
func (f *Feed) mustOutlastKeyframes() bool {
	const frequent = 2 * time.Second
	period := f.Camera.Tracks[f.stream.layer].KeyframePeriod()
	return f.Pacer.Train().Guard != 0 && (f.stream.layer == f.view.Ladder.Highest(media.Base) || !f.decision.Tight) && period != 0 && period < frequent
}
