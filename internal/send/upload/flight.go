package upload

import (
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/bwe/path"
	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/protocol/wire"
	"github.com/steadycast/steadycast/internal/send"
)

const (
	// A silence this much longer than a frame time is an outage or a stalled relay,
	// and says nothing of the uplink's capacity.
	standstill = 150 * time.Millisecond
	// A relay that is short of CPU may report this late.
	lateReports = 100 * time.Millisecond
	// rateMemory is how much of the past the recent delivery reflects.
	rateMemory = 80 * time.Millisecond
)

// flight is the packets that a publisher has sent on one session, and what the
// reports say of them.
type flight struct {
	send.Link
	session    session.ID
	lateness   send.Lateness
	losses     losses
	bottleneck bottleneck

	since   units.Instant // what left before this was sent under another load
	arrival time.Duration // the newest, if any packet has arrived
	arrived bool
	queue   time.Duration // by the newest reading
	recent  delivery

	// Reused from one report to the next.
	report  wire.Report
	samples []path.Sample
}

// delivery is what arrived in a span of time.
type delivery struct {
	bytes units.Bytes
	span  time.Duration
}

func (d delivery) rate() units.Bitrate { return d.bytes.Over(d.span) }

// kept returns the weight left to the past after elapsed, given a memory.
func kept(elapsed, memory time.Duration) float64 { return float64(memory) / float64(memory+elapsed) }

// reading is what one report showed.
type reading struct {
	delivery          // since the last report's last arrival; zero if it measures nothing
	packets, runs int // and how many runs of them were lost
	// queue is the least that any of its packets waited beyond what jitter explains,
	// so a burst that drained in time does not count.
	queue   time.Duration
	resumed bool // it ends a silence of the reports
}

// restart disregards what is in flight.
func (f *flight) restart(now units.Instant) {
	f.since = now
	f.losses.forget()
}

// read takes a report on video of that rate and frame time, and returns false if
// it holds nothing new.
func (f *flight) read(now units.Instant, packet []byte, video units.Bitrate, interval time.Duration) (r reading, ok bool) {
	if f.report.Parse(packet) != nil {
		return r, false
	}
	before, _ := f.Ledger.InFlight()
	if f.samples, _ = f.Settle(now, now, f.samples[:0], &f.report); len(f.samples) == 0 {
		return r, false
	}
	f.lateness.Discount(f.session, f.samples)
	after, _ := f.Ledger.InFlight()
	r.bytes = before - after // which takes in those of any report that was lost
	r.resumed = f.Gauge.Reported != 0 && now.Sub(f.Gauge.Reported) > interval+standstill
	f.Gauge.Take(now, now, f.samples)

	previous, first, least := f.arrival, !f.arrived, f.Gauge.Queue
	for i := range f.samples {
		if s := &f.samples[i]; !s.Doubtful {
			if f.take(s, &r); !s.Lost {
				least = min(least, s.Queue)
			}
		}
	}
	r.span, r.queue = f.arrival-previous, max(0, least-f.Gauge.Empty(video))
	if f.queue = r.queue; first || r.span > interval+standstill {
		r.delivery = delivery{}
	}
	if k := kept(r.span, rateMemory); r.span > 0 {
		f.recent = delivery{units.Bytes(k*float64(f.recent.bytes)) + r.bytes, time.Duration(k*float64(f.recent.span)) + r.span}
	}
	if f.samples[0].At < f.since {
		r.delivery = delivery{}
	}
	return r, true
}

func (f *flight) take(s *path.Sample, r *reading) {
	if r.packets++; s.Lost && f.losses.run == 0 {
		r.runs++
	}
	f.bottleneck.add(s)
	if s.At >= f.since {
		f.losses.add(s, f.queue)
	}
	if s.Lost {
		r.bytes -= units.Bytes(s.Size)
	} else if !f.arrived || s.Arrived > f.arrival {
		f.arrival, f.arrived = s.Arrived, true
	}
}

// repairLost queues again the video that the last report showed to be lost,
// unless it has been repeated since.
func (f *flight) repairLost(now units.Instant, lanes []lane) {
	for i := range f.samples {
		if s := &f.samples[i]; s.Lost && s.Stream != 0 {
			lanes[s.Stream-1].nack(now, s.Seq, now.Sub(s.At))
		}
	}
}

// wait returns the queueing delay in store for a packet sent now. It sees a
// collapse a round trip before the queue shows it, by what is still in flight.
func (f *flight) wait(now units.Instant, besideTCP bool) (wait time.Duration) {
	inFlight, oldest := f.Ledger.InFlight()
	switch {
	case besideTCP:
		wait = f.Gauge.Queue // our share of the link moves too much to forecast by
	case inFlight >= wire.MaxPayload:
		wait = f.Gauge.Ahead(now, inFlight)
		if served := f.recent.rate(); f.queue > 0 && served > 0 {
			if f.Gauge.Busy.Rate() == 0 {
				wait = 0 // it is only the last report's queue, which has been draining since
			}
			wait = max(wait, served.TimeFor(inFlight)-f.Gauge.Lag) // the gauge takes neighbours' turns for hiccups
		}
	}
	if oldest != units.Never { // and silence bounds it from below
		wait = max(wait, now.Sub(max(oldest.Add(f.Gauge.Lag), f.Gauge.Reported, f.since))-lateReports)
	}
	return wait
}
