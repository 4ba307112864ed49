package camera

import (
	"math/bits"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/steadycast/steadycast/internal/protocol/backlog"
	"github.com/steadycast/steadycast/internal/protocol/media"
)

// Pictures fall behind their timestamps whether the source is slow or our decoder is. What tells the two apart
// is that a decoder which keeps up spends some of its time waiting for the source.

const (
	lookEvery = 50 * time.Millisecond
	// The decoder is judged by so many looks, and is busy unless it was waiting at over a tenth of them.
	leastLooks, mostLooks = 6, 20
)

// busyness follows whether a decoder has time to spare.
type busyness struct {
	mu      sync.Mutex
	looks   int
	waiting uint32    // a bit for each
	since   time.Time // it has had none, or zero
	idledAt time.Time // it was last seen waiting
}

func (b *busyness) look(now time.Time, waiting bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.looks, b.waiting = min(b.looks+1, mostLooks), b.waiting<<1&(1<<mostLooks-1); waiting {
		b.waiting, b.idledAt = b.waiting|1, now
	}
	if b.looks < leastLooks || 10*bits.OnesCount32(b.waiting) > b.looks {
		b.since = time.Time{}
	} else if b.since.IsZero() {
		b.since = now
	}
}

// until returns for how long it has had none.
func (b *busyness) until(now time.Time) time.Duration {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.since.IsZero() {
		return 0
	}
	return now.Sub(b.since)
}

// sinceIdle returns how long ago it was last seen waiting.
func (b *busyness) sinceIdle(now time.Time) time.Duration {
	b.mu.Lock()
	defer b.mu.Unlock()
	return now.Sub(b.idledAt)
}

func (d *decoder) watchBusyness() {
	for d.Pause(lookEvery/2 + rand.N(lookEvery)) { // or the looks could keep time with the pictures
		d.busyness.look(time.Now(), d.awaited.Load() && allAsleep(d.Process.Pid))
	}
}

// blame counts what a picture has added to the backlog as our own, if the decoder was busy.
func (d *dater) blame(p picture) {
	backlog := d.meter.Delay().Backlog
	if p.busy > 0 {
		d.own += max(0, backlog-d.backlog)
	}
	d.own, d.backlog, d.unseen = min(d.own, backlog), backlog, 0
	if p.waited > 0 && p.busy >= media.Deadline { // no timestamp shows how long it stood before the decoder
		d.unseen = p.busy
	}
}

// countQueue adds a picture's stay in our decoder, as far as its date leaves that out. No timestamp shows a queue that stands from the first.
func (d *dater) countQueue(p *picture) {
	if p.unit.Arrived.IsZero() {
		return
	}
	delay := d.meter.Delay()
	before := media.SourceDelay{RoundTrip: delay.RoundTrip, Latency: delay.Latency, Declared: delay.Declared}
	left := max(0, p.arrived.Sub(p.unit.Arrived)+before.Total()-d.meter.Least())
	d.queued = [3]time.Duration{left, d.queued[0], d.queued[1]}
	p.captured, d.unseen = p.captured.Add(-left), d.unseen+slices.Min(d.queued[:])
}

// delay returns what the age of recent pictures is made of.
func (d *dater) delay() media.SourceDelay {
	delay := d.meter.Delay()
	delay.Backlog += d.unseen + d.listed + d.segments.polled
	delay.Overloaded = d.own+d.unseen > max(delay.Backlog/2, 2*backlog.Noise)
	return delay
}
