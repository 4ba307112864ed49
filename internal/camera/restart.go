package camera

import (
	"slices"
	"time"

	"github.com/steadycast/steadycast/internal/camera/tap"
)

// A sender can be replaced within a connection: udp:// has none to end, and a server may keep its clients.
// Its timestamps then jump, and what was learnt of the last one no longer holds.

// jumped reports whether timestamps have started anew, given their step and the time that it took.
func jumped(step, took time.Duration) bool { return step < -time.Second || step > took+time.Second }

// follow heeds a change of sender. It returns false for a picture that cannot be dated for that.
func (d *dater) follow(p picture) bool {
	d.heedOpening()
	last := d.last
	d.last = picture{stamp: p.stamp, arrived: p.arrived}
	switch step := p.stamp - last.stamp; {
	case last.arrived.IsZero():
	case jumped(step, p.arrived.Sub(last.arrived)):
		d.steps, d.measuring = nil, true
		if d.restarted(p.arrived, d.source.tap.Heard()) {
			d.Log.Info("the source has another sender")
			d.source.tap.TimeAgain()
			d.reconnect(p.arrived)
		}
		return false
	case d.measuring && step > 0:
		// The clock takes the wait at a jump for a pause, so a slower sender's longer stay in our decoder shows in no backlog.
		d.steps = append(d.steps, step)
		d.interval = max(d.interval, slices.Sorted(slices.Values(d.steps))[len(d.steps)/2])
		if len(d.steps) == leastSteps {
			d.interval, d.measuring, d.measured = usualStep(d.steps), false, true
		}
	}
	return true
}

// restarted reports whether a jump is as good as a new connection, which forgives a backlog. The
// sender's own queue went with its socket. One on its link did not, so that must be one that can be timed.
func (d *dater) restarted(now time.Time, heard tap.Heard) bool {
	return now.Sub(heard.NewSender) < sourcePatience+time.Second && (heard.RoundTrip > 0 || heard.Pending)
}

// heedOpening counts what the source's encoder has last said that it holds back.
func (d *dater) heedOpening() {
	opening := d.source.opening.Load()
	if opening == d.opening || opening == nil || d.Source.Recorded {
		return
	}
	if d.opening, d.encoder = opening, opening.after(d.encoder); d.encoder.held > 0 {
		d.Log.Warn("the source's encoder holds pictures back, which counts toward their age",
			"by", (time.Duration(d.encoder.held) * d.interval).Round(time.Millisecond), "try", "-tune zerolatency at the source, or --source-recorded if it plays a recording")
	}
}
