package probe

import (
	"cmp"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/bwe/path"
)

const (
	// unheard is how long after its end a cluster waits to be reported.
	unheard = time.Second
	// longestPaddingWait is the most time that one packet of padding takes.
	longestPaddingWait = 7 * time.Millisecond
	// A link that is sent no video is tried for sipFor, with sipRest in between.
	sipFor, sipRest = 150 * time.Millisecond, 200 * time.Millisecond
)

// flight follows one cluster at a time, from its sending to its last report.
type flight struct {
	cluster Cluster
	id      path.TrainID
	reported
}

// reported is what the reports so far say of a cluster.
type reported struct {
	lately [8]time.Duration // the queues that its newest packets met

	first, heard  units.Instant // when its first and newest packets were sent
	from, arrived time.Duration // and when they arrived
	queue         time.Duration // that the newest met
	sent, lost    units.Bytes
	through       units.Bytes // that arrived, and was timed
	done          bool
	unreported    bool // a report of the time in which it was sent was lost
}

// Pad sends at rate for so long, in place of any cluster under way.
func (f *flight) Pad(now units.Instant, rate units.Bitrate, length time.Duration) Cluster {
	// Each packet waits for its own time, so a few large ones would measure nothing.
	const leastPackets = 8
	size := min(max(rate.In(min(length/leastPackets, longestPaddingWait)), 150), 1200)
	f.cluster, f.reported = Cluster{ID: f.nextID(), Rate: rate, Until: now.Add(length), Size: rate.In(length), Packet: size, Clocked: true}, reported{}
	return f.cluster
}

func (f *flight) nextID() path.TrainID {
	f.id = f.id%LastID + 1
	return f.id
}

// Sip pads at rate again and again, on a link that is being sent nothing else.
func (f *flight) Sip(now units.Instant, rate units.Bitrate) Cluster {
	if since := now.Sub(f.cluster.Until); since >= sipRest && f.done || since >= unheard {
		f.Pad(now, rate, sipFor)
	}
	return f.cluster
}

// Stop ends the sending of a cluster. What was sent still counts.
func (f *flight) Stop(now units.Instant) { f.cluster.Until = min(f.cluster.Until, now) }

// Until returns when the cluster under way ends, or zero if there is none.
func (f *flight) Until() units.Instant { return f.cluster.Until }

// Observe takes the samples of one report.
func (f *flight) Observe(samples []path.Sample) {
	if f.cluster.ID == 0 {
		return
	}
	for i := range samples {
		if s := &samples[i]; s.Train != f.cluster.ID {
			f.unreported = f.unreported || s.Skipped > 0 && !f.done
			// Other packets after the cluster's own: it is over, or was cut short.
			f.done = f.done || s.At > f.cluster.Until || f.heard != 0 && s.At > f.heard
		} else if s.At >= f.heard {
			f.add(s)
			f.done = f.done || f.sent >= f.cluster.Size
		}
	}
}

func (r *reported) add(s *path.Sample) {
	size := units.Bytes(s.Size)
	if r.first != 0 {
		r.sent += s.Skipped
	}
	r.first, r.heard, r.sent = cmp.Or(r.first, s.At), s.At, r.sent+size
	switch {
	case s.Lost:
		r.lost += size
	case !s.Doubtful:
		if r.through == 0 {
			r.from = s.Arrived
		}
		r.queue, r.arrived, r.through = s.Queue, s.Arrived, r.through+size
		copy(r.lately[1:], r.lately[:])
		r.lately[0] = s.Queue
	}
}

// Delivered returns the rate at which the newest cluster arrived, or zero until it all has.
func (f *flight) Delivered() units.Bitrate {
	if !f.done || f.sent < f.cluster.Size/2 {
		return 0
	}
	return (f.through - f.cluster.Packet).Over(f.arrived - f.from)
}

// Passed returns the rate at which a cluster arrived, however much of it was
// sent. That is zero unless it is the newest, had begun by then, and has all been reported.
func (f *flight) Passed(begun units.Instant) units.Bitrate {
	if !f.done || f.first > begun {
		return 0
	}
	return f.through.Over(f.arrived - f.from)
}
