package upload

import (
	"time"

	"github.com/steadycast/steadycast/internal/clump"
	"github.com/steadycast/steadycast/internal/units"
	"github.com/steadycast/steadycast/internal/wire"
)

const (
	logged = 2048
	// floorMemory outlasts any queue that we let stand. rttMemory is short on
	// purpose: a queue that others keep full is not ours to drain.
	floorMemory, rttMemory = 15 * time.Second, time.Second
	// rateMemory is how much of the recent past the delivery rate reflects.
	rateMemory = 100 * time.Millisecond
	// A silence of the reports longer than this is an outage or a stalled relay,
	// and says nothing of the uplink's capacity.
	reportGap = 150 * time.Millisecond
	// firstRTT stands in until one is measured.
	firstRTT = 200 * time.Millisecond
)

// flight is the packets that a publisher has sent, and what reports say of them.
type flight struct {
	log         []departure // by transport sequence number
	next, acked int64       // acked is one past the newest reported
	sent, gone  units.Bytes // in all, and up to acked
	confirmed   units.Instant

	report      wire.Report
	lost        []cargo // by the last report
	reportedAt  units.Instant
	trustedFrom units.Instant
	lastArrival time.Duration

	delay      time.Duration // one way, on two clocks
	floor, rtt units.Least
	queue      time.Duration
	// What the newest packet waited, and the rate of the last report alone. They
	// show a fall sooner than any mean.
	lastRate   units.Bitrate
	lastQueue  time.Duration
	bottleneck bottleneck
	clump      clump.Limit
	// bytes arrived in span, lately.
	bytes, span float64
}

type departure struct {
	at    units.Instant
	size  units.Bytes
	total units.Bytes // of all packets so far
	cargo
}

// cargo is the video in a packet, first sent or repeated. Padding has no lane.
type cargo struct {
	lane *lane
	seq  uint16
}

// sample is what one report showed.
type sample struct {
	span            time.Duration // since the last report's last arrival
	delivered, lost units.Bytes
	// queue is the least that any of its packets waited, so a burst that
	// drained in time does not count.
	queue time.Duration
	// ceiling is the most that the uplink can be carrying.
	ceiling   units.Bitrate
	contested bool
	// trusted is false from a break in the reports until what was sent in it is past.
	trusted bool
}

func (s sample) lossShare() float64 { return float64(s.lost) / float64(max(1, s.lost+s.delivered)) }

func (f *flight) seq() uint16 { return uint16(f.next) }

func (f *flight) add(now units.Instant, size units.Bytes, c cargo) {
	if f.log == nil {
		f.log = make([]departure, logged)
	}
	f.sent += size
	f.log[f.next%logged] = departure{at: now, size: size, total: f.sent, cargo: c}
	f.next++
}

// resume forgets what was in flight when the session last carried video.
func (f *flight) resume(now units.Instant) {
	f.acked, f.gone, f.queue, f.lastQueue, f.trustedFrom = f.next, f.sent, 0, 0, now
}

func (f *flight) inFlight() units.Bytes { return f.sent - f.gone }

func (f *flight) roundTrip() time.Duration {
	if !f.rtt.Known() {
		return firstRTT
	}
	return f.rtt.Value()
}

func (f *flight) deliveryRate() units.Bitrate {
	return units.Bytes(f.bytes).Over(time.Duration(f.span))
}

// contested reports whether the video is competing with other traffic, as
// opposed to overflowing the uplink by itself. Jitter can make a narrow uplink
// look roomy, so just after a shed most of the video must be getting through.
func (f *flight) contested(video units.Bitrate, justShed bool) bool {
	least := video / 4
	if justShed {
		least = video * 2 / 3
	}
	return f.bottleneck.roomy(video) && f.deliveryRate() > least
}

// read takes a report, and returns false if it holds nothing new.
func (f *flight) read(now units.Instant, packet []byte) (s sample, ok bool) {
	f.lost = f.lost[:0]
	if f.report.Parse(packet) != nil {
		return s, false
	}
	base := wire.Unwrap(f.next, f.report.Base)
	whole := base <= f.acked // or a report was lost, and with it the measure of a span
	var first, newest departure
	var least, arrival time.Duration
	for i, a := range f.report.Arrivals {
		n := base + int64(i)
		if n < max(f.acked, f.next-logged) || n >= f.next {
			continue
		}
		d := f.log[n%logged]
		if !a.Received {
			s.lost += d.size
			f.clump.Lost(d.at)
			f.lost = append(f.lost, d.cargo)
			continue
		}
		if delay := a.At - d.at.Sub(0); s.delivered == 0 {
			first, least, arrival = d, delay, a.At
		} else {
			least, arrival = min(least, delay), max(arrival, a.At)
		}
		s.delivered += d.size
		f.bottleneck.arrived(d, a.At)
		if f.floor.Known() {
			f.clump.Arrived(d.at, d.size, a.At-d.at.Sub(0)-f.floor.Value())
		}
		newest, f.acked = d, n+1
	}
	if s.delivered == 0 {
		return s, false
	}

	if now.Sub(f.reportedAt) > reportGap {
		f.trustedFrom = now
	}
	// The floor is taken from a smoothed delay. Under jitter the very least is a
	// freak, against which an idle link would always seem to have a queue.
	if f.delay += (least - f.delay) / 4; !f.floor.Known() {
		f.delay = least
	}
	f.floor.Add(now, f.delay, floorMemory)
	f.rtt.Add(now, now.Sub(newest.at), rttMemory)
	s.span, s.queue, s.trusted = arrival-f.lastArrival, max(0, least-f.floor.Value()), first.at >= f.trustedFrom
	f.lastQueue = arrival - newest.at.Sub(0) - f.floor.Value()
	s.ceiling = f.bottleneck.ceiling()
	if !whole || s.span < 0 || s.span > reportGap+rateMemory {
		s.span, s.delivered, s.lost = 0, 0, 0
	}
	if s.span > 0 {
		f.lastRate = s.delivered.Over(s.span)
	}
	kept := float64(rateMemory) / float64(rateMemory+s.span)
	f.bytes, f.span = f.bytes*kept+float64(s.delivered), f.span*kept+float64(s.span)
	f.gone, f.confirmed, f.reportedAt, f.lastArrival, f.queue = newest.total, newest.at, now, arrival, s.queue
	return s, true
}
