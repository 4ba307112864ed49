package ingest

import (
	"math"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/backlog"
)

const (
	// A packet that takes stallStep longer than the one before it has met a stall. A steady link would have to be under 100 kbps to do that.
	stallStep = 100 * time.Millisecond
	// Up to frugal, a browser sends little more than its base layer, and has nothing left to give up but frames.
	frugal = 450 * units.Kbps
	// Under starved it is being held back, and the least sign of congestion would cut its estimate to that rate.
	starved = 250 * units.Kbps
	// stallMemory is for how long after a stall a link's jitter is put down to the same cause.
	stallMemory = 5 * time.Second
	rateMemory  = 500 * time.Millisecond
	// A link that has run for mostDraining without clearing what a stall left behind is too slow for the sender.
	mostDraining = 1500 * time.Millisecond
)

// discount leaves a cellular link's stalls out of the arrival times that are reported to a browser.
//
// Chromium takes each stall for congestion, and cuts its estimate to the little that got through. A few stalls bring that to 50 kbps on a
// link of 1 Mbps, and it regains only 8% a second. It then makes four frames a second, and paces each keyframe out too slowly to be shown.
// No lower rate would have avoided a stall, and its congestion window still holds it back during one. See journal/decisions/clients/a-browser-on-a-poor-uplink.md.
type discount struct {
	// The last packet's departure by the sender's clock, and its arrival.
	left    time.Duration
	arrived units.Instant
	sent    float64 // bytes, which fade over rateMemory of the sender's clock

	stalledAt units.Instant
	hidden    time.Duration // of the last packet's delay
	draining  time.Duration // for how long the link has run since that was zero
}

// reported takes a packet, and returns the arrival time to report for it.
func (d *discount) reported(arrived units.Instant, left time.Duration, size units.Bytes) units.Instant {
	gap, sendGap := arrived.Sub(d.arrived), left-d.left
	rise := gap - sendGap
	d.sent *= math.Exp(-max(sendGap, 0).Seconds() / rateMemory.Seconds())
	if d.arrived != 0 && rise >= stallStep {
		d.stalledAt = arrived
	}
	switch {
	case d.arrived == 0:
	case rise < 0:
		d.hidden = max(0, d.hidden+rise)
	case d.draining < mostDraining && d.excuses(arrived, rise):
		d.hidden += rise
	}
	d.draining += min(gap, stallStep)
	if d.hidden <= backlog.Noise {
		d.draining = 0
	}
	d.left, d.arrived, d.sent = left, arrived, d.sent+float64(size)
	return arrived.Add(-d.hidden)
}

// excuses reports whether a packet's extra delay is one that the sender could not have avoided.
func (d *discount) excuses(arrived units.Instant, rise time.Duration) bool {
	rate := units.Bytes(d.sent).Over(rateMemory)
	if rise >= stallStep {
		return rate < frugal
	}
	return rate < starved && d.stalledAt != 0 && arrived.Sub(d.stalledAt) < stallMemory
}
