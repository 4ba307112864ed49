package dating

import (
	"slices"
	"time"

	"github.com/steadycast/steadycast/internal/camera/decode"
	"github.com/steadycast/steadycast/internal/protocol/backlog"
	"github.com/steadycast/steadycast/internal/protocol/media"
)

// blame counts what a picture has added to the backlog as our own, if the decoder was busy.
func (d *Dater) blame(p decode.Picture) {
	backlog := d.meter.Delay().Backlog
	if p.Busy > 0 {
		d.own += max(0, backlog-d.backlog)
	}
	d.own, d.backlog, d.unseen = min(d.own, backlog), backlog, 0
	if p.Waited > 0 && p.Busy >= media.Deadline { // no timestamp shows how long it stood before the decoder
		d.unseen = p.Busy
	}
}

// countQueue adds a picture's stay in our decoder, as far as its date leaves that out. No timestamp shows a queue that stands from the first.
func (d *Dater) countQueue(p *decode.Picture) {
	if p.Unit.Arrived.IsZero() {
		return
	}
	delay := d.meter.Delay()
	before := media.SourceDelay{RoundTrip: delay.RoundTrip, Latency: delay.Latency, Declared: delay.Declared}
	left := max(0, p.Arrived.Sub(p.Unit.Arrived)+before.Total()-d.meter.Least())
	d.queued = [3]time.Duration{left, d.queued[0], d.queued[1]}
	p.Captured, d.unseen = p.Captured.Add(-left), d.unseen+slices.Min(d.queued[:])
}

// Delay returns what the age of recent pictures is made of.
func (d *Dater) Delay() media.SourceDelay {
	delay := d.meter.Delay()
	delay.Backlog += d.unseen + d.listed + d.segments.polled
	delay.Overloaded = d.own+d.unseen > max(delay.Backlog/2, 2*backlog.Noise)
	return delay
}
