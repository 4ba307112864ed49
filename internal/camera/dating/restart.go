package dating

import (
	"cmp"
	"slices"
	"time"

	"github.com/steadycast/steadycast/internal/camera/age"
	"github.com/steadycast/steadycast/internal/camera/decode"
	"github.com/steadycast/steadycast/internal/camera/source"
	"github.com/steadycast/steadycast/internal/camera/tap"
	"github.com/steadycast/steadycast/internal/protocol/backlog"
)

// A sender can be replaced within a connection: udp:// has none to end, and a server may keep its clients.
// Its timestamps then jump, and what was learnt of the last one no longer holds.

// follow heeds a change of sender. It returns false for a picture that cannot be dated for that.
func (d *Dater) follow(p decode.Picture) bool {
	defer d.heedOpening(p.Arrived)
	last := d.last
	d.last = decode.Picture{Stamp: p.Stamp, Arrived: p.Arrived, Stalled: p.Stalled}
	switch step := p.Stamp - last.Stamp; {
	case last.Arrived.IsZero():
	case age.Jumped(step, p.Arrived.Sub(last.Arrived)):
		if stalled := d.onlyStalled(p); stalled && !d.stays.linkStood() {
			d.meter.Excuse()
		} else {
			d.stays.jump()
		}
		if !d.measuring {
			d.slowed = d.slowedBy()
		}
		d.steps, d.measuring, d.measured, d.jumpedAt = nil, true, false, p.Arrived
		if heard := d.source.Link.Heard(); p.Arrived.Sub(heard.NewWriter) < source.SourcePatience && !d.Source.Remote() { // what a pipe had queued has come before it
			d.reconnect(p.Arrived)
		} else if d.restarted(p.Arrived, heard) {
			d.Log.Info("the source has another sender")
			d.source.Link.TimeAgain()
			// A NAT gives a new port too, and answers probes on the near side of a queue. So a backlog stands.
			if d.meter.Delay().Backlog <= backlog.Noise {
				d.reconnect(p.Arrived)
			}
		}
		return false
	case d.measuring && step > 0:
		// The clock takes the wait at a jump for a pause, so a slower sender's longer stay in our decoder shows in no backlog.
		d.steps = append(d.steps, step)
		d.interval = max(d.interval, slices.Sorted(slices.Values(d.steps))[len(d.steps)/2]-d.slowed)
		if len(d.steps) == decode.LeastSteps {
			d.interval, d.measuring, d.measured = d.lessSlowed(decode.UsualStep(d.steps)), false, true
		}
	case step > 0:
		d.lately = [3]time.Duration{step, d.lately[0], d.lately[1]}
	}
	return true
}

// slowedBy returns by how much the time between pictures has grown, if their longer wait in our decoder stands as backlog.
func (d *Dater) slowedBy() time.Duration {
	step, decoding := slices.Min(d.lately[:]), d.source.Input.Decoding
	if longer := decoding(step) - decoding(d.interval); longer <= backlog.Noise || d.meter.Delay().Backlog < longer-backlog.Noise {
		return 0
	}
	return step - d.interval
}

// lessSlowed leaves that out of a new sender's interval, since the backlog is kept.
func (d *Dater) lessSlowed(interval time.Duration) time.Duration {
	return max(interval-d.slowed, min(interval, d.interval))
}

// restarted reports whether a jump has come with another socket, whose link can be timed.
func (d *Dater) restarted(now time.Time, heard tap.Heard) bool {
	return now.Sub(heard.NewSender) < source.SourcePatience+time.Second && (heard.RoundTrip > 0 || heard.Pending)
}

// heedOpening counts what the source's encoder has last said that it holds back. An SPS alone does not
// make it another encoder, since x264 sends one when its pictures change shape. With a jump it does.
func (d *Dater) heedOpening(now time.Time) {
	latest := d.source.Opening.Load()
	if latest == nil {
		return
	}
	if first := cmp.Or(latest.Amends, latest); d.opening == nil || first != cmp.Or(d.opening.Amends, d.opening) {
		d.opening, d.encoder, d.amendedAt = first, first.After(d.encoder), time.Time{}
		if d.encoder.Held > 0 && !d.Source.Recorded {
			d.Log.Warn("the source's encoder holds pictures back, which counts toward their age",
				"by", (time.Duration(d.encoder.Held) * d.interval).Round(time.Millisecond), "try", "-tune zerolatency at the source, or --source-recorded if it plays a recording")
		}
	}
	if latest != d.opening {
		d.opening, d.amendedAt = latest, now
		d.encoder.SPS, d.encoder.Reordered = latest.SPS, max(d.encoder.Reordered, latest.Reordered)
	}
	if d.source.Named.Swap(false) {
		d.namedAt = now
	}
	// The keyframe and the jump are heard of by different ways, in either order. A sender that named its settings as it began is known.
	atJump := func(at time.Time) bool { return !at.IsZero() && at.Sub(d.jumpedAt).Abs() < source.SourcePatience }
	if atJump(d.amendedAt) && !atJump(d.namedAt) {
		d.encoder = *latest
	}
}

// held returns how many pictures later than p its encoder and our decoder had to see.
func (d *Dater) held(p decode.Picture) int {
	held := int(d.source.Reordering.Load()) + p.Held
	if d.source.Untimed.Load() {
		held = max(held, d.encoder.Reordered, int(d.source.BFrames.Load()))
	} else if f := d.source.Input.Format; f != nil && f.Unordered && d.source.BRun.Load() > 0 {
		held = max(held, int(d.source.BFrames.Load()))
	}
	if d.Source.Recorded {
		return held
	}
	return held + d.encoder.Held
}

// onlyStalled reports whether a picture was on time a moment before p, but for our own stalls.
func (d *Dater) onlyStalled(p decode.Picture) bool {
	lost := p.Stalled - d.onTime.Stalled
	return !d.onTime.Arrived.IsZero() && lost > 0 && p.Arrived.Sub(d.onTime.Arrived)-lost < decode.Moment
}
