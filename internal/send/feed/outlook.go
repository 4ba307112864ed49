package feed

import (
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/media"
	"github.com/steadycast/steadycast/internal/protocol/wire"
)

const (
	// A frame that has waited less than behind is in no more danger than any other.
	behind = 25 * time.Millisecond
	// gateSlack is what a viewer keeps back of the deadline, rounding included.
	gateSlack = 6 * time.Millisecond
	// Within verdict of a frame's capture, the reports or the viewer will have said if
	// it was late. A doubt that they raise lasts as long, for the ration to catch up.
	verdict = media.Deadline + 50*time.Millisecond
)

// outlook is how the frame being sent is likely to fare.
//
// A late frame stops the picture until the next keyframe, and the viewer's
// complaint takes a round trip. So the feed works out for itself how old the
// frame will be when it is whole, and acts while that is still to come: it
// hurries, skips to a keyframe, or asks for one.
type outlook struct {
	// doubted is the capture of the newest frame that may not have been shown,
	// unless a keyframe has been begun since.
	doubted units.Instant
	until   units.Instant // when it will be plain that it was
}

// doubt has a keyframe asked for, in case the frame captured then is not shown.
// The stream goes on meanwhile, in case it is.
func (o *outlook) doubt(captured, until units.Instant) {
	o.doubted, o.until = max(o.doubted, captured), max(o.until, until)
}

func (o *outlook) inDoubt(now units.Instant) bool { return now < o.until }

// sent notes a packet of video.
func (o *outlook) sent(p *media.Packet) {
	if p.First && p.Keyframe && p.Captured > o.doubted {
		*o = outlook{}
	}
}

// lookAhead does what can be done for a stream that has fallen behind.
func (tr *track) lookAhead(now units.Instant) {
	s, o, g := &tr.stream, &tr.outlook, &tr.link.Gauge
	if s.backlog(now) < behind {
		return
	}
	rung, rate := &tr.plan.view.Ladder[s.layer], tr.plan.served(tr.pacing.linkRate())
	p, keyframeTakes := s.pending(), rate.TimeFor(onWire(rung.Keyframe))
	linkFree := max(now.Add(tr.link.queued(now)), tr.pacing.drained)
	whole := linkFree.Add(rate.TimeFor(onWire(s.restOfFrame(rung))))
	spare := tr.link.spare(p.Captured, whole)

	tr.foreseeDip(now, p)
	if k := s.keyframeAhead(); k != nil {
		// Each frame that goes before the keyframe is one fewer missed, so it
		// jumps the queue only when it must.
		atOnce, inTurn := tr.link.spare(k.Captured, linkFree.Add(keyframeTakes)), tr.link.spare(k.Captured, whole.Add(keyframeTakes))
		needed := spare < 0 || !p.Keyframe && (o.inDoubt(now) || inTurn < g.Margin() || tr.sunkInDip(now))
		if needed && atOnce > -g.Margin() {
			s.skipToKeyframe()
			tr.link.Counts.LateFrames++
		}
		p, spare = k, atOnce
	}

	// Where a new keyframe would fare no better, asking for one only adds to the queue.
	others := min(g.Standing, g.Queue)
	if g.Tide.Running {
		others = g.Queue
	}
	anew := tr.link.spare(now.Add(-s.age), now.Add(others+keyframeTakes))
	if spare >= 0 || anew < spare+behind {
		return
	}
	o.doubt(p.Captured, p.Captured.Add(verdict+tr.link.Grace))
}

// lookBack learns from a report what the viewer is about to complain of. That is
// sooner than its PLI, and surer, since it sends few.
func (tr *track) lookBack(now units.Instant, told news) {
	if told.losses {
		tr.countHoles(now)
	}
	spare := tr.link.spare(told.captured, told.captured.Add(told.age))
	if told.captured != 0 {
		tr.noteCrest(now, spare)
	}
	switch {
	case told.captured == 0 || spare > 0:
	case spare < -tr.link.Gauge.Margin(), tr.behindOpening(now):
		tr.giveUp(now)
	default:
		tr.outlook.doubt(told.captured, now.Add(verdict))
		if !tr.seam.began { // a handover's keyframes are few, and no failover's clock is running
			tr.trial.doubt(now, tr.stream.layer)
		}
	}
}

// countHoles does as the viewer's decoder will, and doubts a frame that it will not have in time.
//
// Parity mends nothing until there is as much of it as there are holes. So a later hole
// holds up an earlier frame too, unless its repair comes by that frame's deadline.
func (tr *track) countHoles(now units.Instant) {
	log, holes := &tr.repairs.Log, 0
	var oldest units.Instant // the capture of the first hole's frame
	// A doubt that proves needless costs a keyframe. One that is left to the viewer costs a round trip more of the freeze.
	crossing := tr.link.queued(now) + tr.link.Gauge.Margin()/2
	if pace := tr.plan.decision.Pace; pace > 0 {
		crossing += pace.TimeFor(2 * wire.MaxPayload)
	}
	inTime := func(sent units.Instant) bool { return tr.link.spare(oldest, sent.Add(crossing)) >= 0 }
	for n := max(log.Tail(), tr.repairs.Keyframe); n < log.Head(); n++ {
		p := log.At(n)
		if holes == 0 && (!p.Missed || p.Arrived) || tr.link.Video(p) == nil {
			continue
		}
		if captured := tr.link.Video(p).Captured; holes == 0 {
			oldest = captured
		} else if !inTime(captured.Add(time.Duration(p.Age) * time.Millisecond)) {
			break // and so is the parity after it
		}
		if p.Missed && !inTime(repaired(now, p)) {
			holes++
		}
		holes = max(0, holes-int(p.Parity))
	}
	if holes > 0 {
		tr.outlook.doubt(oldest, now.Add(verdict))
	}
}

// onWire adds the headers to a frame's size.
func onWire(frame units.Bytes) units.Bytes { return frame + frame/20 }
