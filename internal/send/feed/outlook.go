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

// spare returns how much later a frame could leave the bottleneck, and still be
// shown.
func (f *Feed) spare(captured, leaves units.Instant) time.Duration {
	return f.deadline() - gateSlack - f.transit() - leaves.Sub(captured)
}

// lookAhead does what can be done for a stream that has fallen behind.
func (f *Feed) lookAhead(now units.Instant) {
	s, o, g := &f.stream, &f.outlook, &f.Gauge
	if s.backlog(now) < behind {
		return
	}
	rung, rate := &f.view.Ladder[s.layer], f.served(f.linkRate())
	p, keyframeTakes := s.pending(), rate.TimeFor(onWire(rung.Keyframe))
	linkFree := max(now.Add(f.queued(now)), f.drained)
	whole := linkFree.Add(rate.TimeFor(onWire(s.restOfFrame(rung))))
	spare := f.spare(p.Captured, whole)

	f.foreseeDip(now, p)
	if k := s.keyframeAhead(); k != nil {
		// Each frame that goes before the keyframe is one fewer missed, so it
		// jumps the queue only when it must.
		atOnce, inTurn := f.spare(k.Captured, linkFree.Add(keyframeTakes)), f.spare(k.Captured, whole.Add(keyframeTakes))
		needed := spare < 0 || !p.Keyframe && (o.inDoubt(now) || inTurn < g.Margin() || f.sunkInDip(now))
		if needed && atOnce > -g.Margin() {
			s.skipToKeyframe()
			f.Counts.LateFrames++
		}
		p, spare = k, atOnce
	}

	// Where a new keyframe would fare no better, asking for one only adds to the queue.
	others := min(g.Standing, g.Queue)
	if g.Tide.Running {
		others = g.Queue
	}
	anew := f.spare(now.Add(-s.age), now.Add(others+keyframeTakes))
	if spare >= 0 || anew < spare+behind {
		return
	}
	o.doubt(p.Captured, p.Captured.Add(verdict+f.Grace))
}

// lookBack learns from a report what the viewer is about to complain of. That is
// sooner than its PLI, and surer, since it sends few.
func (f *Feed) lookBack(now units.Instant, told news) {
	if told.losses {
		f.countHoles(now)
	}
	spare := f.spare(told.captured, told.captured.Add(told.age))
	if told.captured != 0 {
		f.noteCrest(now, spare)
	}
	switch {
	case told.captured == 0 || spare > 0:
	case spare < -f.Gauge.Margin(), f.behindOpening(now):
		f.giveUp(now)
	default:
		f.outlook.doubt(told.captured, now.Add(verdict))
		if !f.seam.began { // a handover's keyframes are few, and no failover's clock is running
			f.trial.doubt(now, f.stream.layer)
		}
	}
}

// countHoles does as the viewer's decoder will, and doubts a frame that it will not have in time.
//
// Parity mends nothing until there is as much of it as there are holes. So a later hole
// holds up an earlier frame too, unless its repair comes by that frame's deadline.
func (f *Feed) countHoles(now units.Instant) {
	log, holes := &f.repairs.Log, 0
	var oldest units.Instant // the capture of the first hole's frame
	// A doubt that proves needless costs a keyframe. One that is left to the viewer costs a round trip more of the freeze.
	crossing := f.queued(now) + f.Gauge.Margin()/2
	if pace := f.decision.Pace; pace > 0 {
		crossing += pace.TimeFor(2 * wire.MaxPayload)
	}
	inTime := func(sent units.Instant) bool { return f.spare(oldest, sent.Add(crossing)) >= 0 }
	for n := max(log.Tail(), f.repairs.Keyframe); n < log.Head(); n++ {
		p := log.At(n)
		if holes == 0 && (!p.Missed || p.Arrived) || f.Video(p) == nil {
			continue
		}
		if captured := f.Video(p).Captured; holes == 0 {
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
		f.outlook.doubt(oldest, now.Add(verdict))
	}
}

// onWire adds the headers to a frame's size.
func onWire(frame units.Bytes) units.Bytes { return frame + frame/20 }
