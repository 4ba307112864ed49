package camera

import (
	"cmp"
	"slices"
	"time"

	"github.com/steadycast/steadycast/internal/camera/age"
	"github.com/steadycast/steadycast/internal/camera/source"
	"github.com/steadycast/steadycast/internal/camera/tap"
	"github.com/steadycast/steadycast/internal/protocol/backlog"
)

// A sender can be replaced within a connection: udp:// has none to end, and a server may keep its clients.
// Its timestamps then jump, and what was learnt of the last one no longer holds.

// follow heeds a change of sender. It returns false for a picture that cannot be dated for that.
func (d *dater) follow(p picture) bool {
	defer d.heedOpening(p.arrived)
	last := d.last
	d.last = picture{stamp: p.stamp, arrived: p.arrived, stalled: p.stalled}
	switch step := p.stamp - last.stamp; {
	case last.arrived.IsZero():
	case age.Jumped(step, p.arrived.Sub(last.arrived)):
		if stalled := d.onlyStalled(p); stalled && !d.stays.linkStood() {
			d.meter.Excuse()
		} else {
			d.stays.jump()
		}
		if !d.measuring {
			d.slowed = d.slowedBy()
		}
		d.steps, d.measuring, d.measured, d.jumpedAt = nil, true, false, p.arrived
		if heard := d.source.tap.Heard(); p.arrived.Sub(heard.NewWriter) < source.SourcePatience && !d.Source.Remote() { // what a pipe had queued has come before it
			d.reconnect(p.arrived)
		} else if d.restarted(p.arrived, heard) {
			d.Log.Info("the source has another sender")
			d.source.tap.TimeAgain()
			// A NAT gives a new port too, and answers probes on the near side of a queue. So a backlog stands.
			if d.meter.Delay().Backlog <= backlog.Noise {
				d.reconnect(p.arrived)
			}
		}
		return false
	case d.measuring && step > 0:
		// The clock takes the wait at a jump for a pause, so a slower sender's longer stay in our decoder shows in no backlog.
		d.steps = append(d.steps, step)
		d.interval = max(d.interval, slices.Sorted(slices.Values(d.steps))[len(d.steps)/2]-d.slowed)
		if len(d.steps) == leastSteps {
			d.interval, d.measuring, d.measured = d.lessSlowed(usualStep(d.steps)), false, true
		}
	case step > 0:
		d.lately = [3]time.Duration{step, d.lately[0], d.lately[1]}
	}
	return true
}

// slowedBy returns by how much the time between pictures has grown, if their longer wait in our decoder stands as backlog.
func (d *dater) slowedBy() time.Duration {
	step, decoding := slices.Min(d.lately[:]), d.source.source.Decoding
	if longer := decoding(step) - decoding(d.interval); longer <= backlog.Noise || d.meter.Delay().Backlog < longer-backlog.Noise {
		return 0
	}
	return step - d.interval
}

// lessSlowed leaves that out of a new sender's interval, since the backlog is kept.
func (d *dater) lessSlowed(interval time.Duration) time.Duration {
	return max(interval-d.slowed, min(interval, d.interval))
}

// restarted reports whether a jump has come with another socket, whose link can be timed.
func (d *dater) restarted(now time.Time, heard tap.Heard) bool {
	return now.Sub(heard.NewSender) < source.SourcePatience+time.Second && (heard.RoundTrip > 0 || heard.Pending)
}

// heedOpening counts what the source's encoder has last said that it holds back. An SPS alone does not
// make it another encoder, since x264 sends one when its pictures change shape. With a jump it does.
func (d *dater) heedOpening(now time.Time) {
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
func (d *dater) held(p picture) int {
	held := int(d.source.Reordering.Load()) + p.held
	if d.source.Untimed.Load() {
		held = max(held, d.encoder.Reordered, int(d.source.BFrames.Load()))
	} else if f := d.source.source.Format; f != nil && f.Unordered && d.source.BRun.Load() > 0 {
		held = max(held, int(d.source.BFrames.Load()))
	}
	if d.Source.Recorded {
		return held
	}
	return held + d.encoder.Held
}
