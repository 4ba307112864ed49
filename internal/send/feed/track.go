package feed

import (
	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/media"
)

// track sends one camera's video on a link, as a plan says: in order, paced, repaired, and given up where it would be late.
type track struct {
	link   *link
	plan   *plan
	events trackEvents

	stream     stream
	repairs    repairs
	pacing     pacing
	protection protection
	cover      cover
	outlook    outlook
	timeline   timeline
	seam       seam
	opening    opening
	trial      trial
	reception  reception
	crest      crest
	earlyDrop  earlyDrop
	switched   bool // and the new layer's first frame is not all sent
}

// trackEvents is all that a track may do to the chooser and the signals, which depend on it.
type trackEvents interface {
	noteSent(now units.Instant, p *media.Packet)
	noteBreak(now units.Instant)
	// noteSwitch says that the track has changed layer, and noteLayer that the viewer may not know which it is on.
	noteSwitch(now units.Instant)
	noteLayer(now units.Instant)
}

// followPlan has the stream move to the planned layer. Its first keyframe may be one that has already come.
func (tr *track) followPlan(now units.Instant) {
	if tr.stream.want(tr.plan.decision.Layer) && !tr.stream.begun {
		tr.stream.rewind(max(tr.datable(now), tr.oldestToOpenWith(now)))
		if tr.plan.view.Moved && tr.link.Trains.Thrifty() {
			// A quiet viewer's lease outlasts its camera's own failover, whose first keyframes it would just miss.
			tr.stream.rewindToKeyframe(max(tr.datable(now), now.Add(-tr.link.Camera.ArrivalAge-longestQuiet), tr.oldestToOpenWith(now)))
		}
		if tr.link.Expected != 0 {
			tr.stream.rewindToKeyframe(max(tr.link.Expected.Add(-tr.link.Camera.ArrivalAge), now.Add(-tr.link.Camera.ArrivalAge-longestKept), tr.oldestToOpenWith(now)))
		}
	}
}

// heedRequest gets a viewer the keyframe that it asks for. For a plain player that has lost nothing the stream goes on
// meanwhile. GStreamer takes a stop for a loss, asks again at the keyframe that ends it, and so would never have a picture.
func (tr *track) heedRequest(now units.Instant) {
	if tr.link.Steered || tr.stream.layer == media.NoLayer || tr.repairs.missing() {
		tr.giveUp(now)
		return
	}
	tr.outlook.doubt(tr.stream.captured, units.Never)
}

// giveUp stops the stream until a keyframe.
func (tr *track) giveUp(now units.Instant) {
	if tr.stream.layer == media.NoLayer {
		return
	}
	tr.events.noteBreak(now)
	tr.pacing.refuteLimit(now)
	tr.stream.stop()
	tr.link.Counts.LateFrames++
}
