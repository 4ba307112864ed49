package send

import (
	"time"

	"github.com/steadycast/steadycast/internal/base/ring"
	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/bwe/capacity"
	"github.com/steadycast/steadycast/internal/bwe/path"
)

const (
	// A path whose oldest packet is stalledAfter late gets no more video, if another can take it.
	stalledAfter = 35 * time.Millisecond
	// A path is taken to have firstRate until it has carried video. The reports' resolution makes nonsense of rates over fastestRate.
	firstRate, slowestRate, fastestRate = 2 * units.Mbps, 100 * units.Kbps, 30 * units.Mbps
	// A delay is good for delayLasts, since the clocks drift.
	delayLasts = 10 * time.Second
	// lossCost is the delay that a lost packet counts as: a repair's, for the few packets of a frame that wait with it.
	lossCost = 300 * time.Millisecond
)

// route is what is known of one of a Link's several paths. Its times are on our clock, as of leaving its bottleneck.
type route struct {
	gauge  path.Gauge
	frames capacity.Frames
	flight ring.Ring[int64] // the numbers of its packets, after the newest that has arrived

	measured bool
	delay    time.Duration // with an empty queue, plus the clocks' offset, which is the same on every path
	served   units.Instant // its newest packet that has arrived
	silent   units.Instant // the reports show that it served no other until then
	free     units.Instant // it should have served all that is in flight
	overdue  time.Duration // by how much the first of those is late
	lastSent units.Instant
	samples  []path.Sample // reused
}

// rate returns how fast the path is serving packets at the moment.
func (r *route) rate() units.Bitrate {
	e := r.frames.Estimate()
	if e.Likely == 0 {
		return firstRate
	}
	return min(max(units.Bitrate(2/(1/float64(e.Recent)+1/float64(e.Likely))), slowestRate), fastestRate)
}

func (r *route) stalled() bool { return r.overdue > stalledAfter }

// queued returns how long a packet would spend at the bottleneck.
func (r *route) queued(now units.Instant, size units.Bytes) time.Duration {
	return max(0, r.free.Sub(now)) + r.rate().TimeFor(size)
}

// wait returns how long after now a packet would arrive, beyond a constant that all paths share.
// A path that is late is likely to stay so for as long again.
func (r *route) wait(now units.Instant, size units.Bytes) time.Duration {
	return r.delay + r.queued(now, size) + r.overdue + time.Duration(r.gauge.Loss.Recent()*float64(lossCost))
}

// cost is wait, with the time in the path's queue counted three times, since its rate is known only roughly. Otherwise a
// thin path beside a longer one is kept full, and holds up many frames for the little that it adds.
func (r *route) cost(now units.Instant, size units.Bytes) time.Duration {
	return r.wait(now, size) + 2*r.queued(now, size)
}

// learn takes what a report has shown of the path's packets. It keeps their order, so all before one that has arrived are lost.
func (r *route) learn(now, arrived units.Instant, trips *ring.Ring[trip]) {
	end := r.flight.Head()
	for end > r.flight.Tail() && trips.At(*r.flight.At(end - 1)).fate != received {
		end--
	}
	r.samples = r.samples[:0]
	for ; r.flight.Tail() < end; r.flight.Pop() {
		t := trips.At(*r.flight.Oldest())
		// One that was given up went missing in an outage, which says nothing of the time after it.
		if t.passed = true; t.fate == received || t.fate == missing && !t.abandoned {
			r.samples = append(r.samples, path.Sample{Sent: path.Sent{At: t.sent, Size: t.size}, Lost: t.fate == missing, Arrived: t.arrived})
		}
	}
	if len(r.samples) == 0 {
		r.measured = r.measured && now.Sub(r.gauge.Reported) < delayLasts
		return
	}
	// An old report that comes back by a longer path may tell of its last packets before it died.
	// So it stays stalled until it has got past those that went again.
	if n := r.flight.Oldest(); n == nil || !trips.At(*n).abandoned || trips.At(*n).stream == nil {
		r.overdue = 0
	}
	r.gauge.Rebase(arrived, r.samples)
	r.gauge.Take(now, arrived, r.samples)
	newest := r.samples[len(r.samples)-1]
	r.served = newest.At.Add(newest.Queue)
	r.measured, r.delay = true, newest.Arrived-time.Duration(r.served)
	for i := range r.samples {
		r.samples[i].Doubtful = units.Bytes(r.samples[i].Size) < 2*Header // its time is all waiting, and none of it service
	}
	r.frames.Observe(now, r.samples, &r.gauge, capacity.Unbounded)
}

// forecast works out when the path will be free. The next report is so late.
func (r *route) forecast(trips *ring.Ring[trip], late time.Duration) {
	r.free = r.served
	rate, silent := r.rate(), r.silent.Add(late)
	for i := r.flight.Tail(); i < r.flight.Head(); i++ {
		t := trips.At(*r.flight.At(i))
		r.free = max(r.free, t.sent).Add(rate.TimeFor(units.Bytes(t.size)))
		if i == r.flight.Tail() && r.free < silent {
			r.free, r.overdue = silent, max(r.overdue, silent.Sub(r.free))
		}
		t.due = r.free
	}
}
