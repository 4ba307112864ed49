package feed

import (
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/bwe/path"
	"github.com/steadycast/steadycast/internal/protocol/media"
	"github.com/steadycast/steadycast/internal/protocol/session"
)

// Lateness returns how much later than the feed decided a packet left, at the least.
type Lateness func(id session.ID, decided units.Instant) time.Duration

// discountLateness takes the relay's own share out of the delays. A probe fails on a
// rise of two milliseconds, and at six the pacer gives up its clumps, which adds to the load.
func (f *Feed) discountLateness(samples []path.Sample) {
	if f.Lateness == nil {
		return
	}
	var sent units.Instant
	var late time.Duration
	for i := range samples {
		if s := &samples[i]; !s.Lost {
			if s.At != sent {
				sent, late = s.At, f.Lateness(f.Session, s.At)
			}
			s.Arrived -= late
		}
	}
}

// Doubt says that what was sent between from and until may have left a little late.
// That happens all the time on a busy machine, and costs a probe only a few of its samples.
func (f *Feed) Doubt(from, until units.Instant) { f.ledger.Doubt(from, until) }

// Delayed says that the relay was held up between from and until: the timing
// of that span is not the link's doing, and probes can wait.
func (f *Feed) Delayed(from, until units.Instant) {
	f.duty.stalled(f.delayed, from, until)
	f.ledger.Doubt(from, until)
	f.policy.Stalled(from, until)
	f.heldUp(from, until)
}

func (f *Feed) heldUp(from, until units.Instant) {
	f.gauge.Tide.Ignore(until.Add(stallMemory))
	if from > f.gauge.Reported && f.lastSent > from { // it goes on sending, but has stopped reading
		f.protection.waits(media.Deadline)
	}
	f.delayed, f.decision.Next = until, 0
}

// duty is how much of the time a relay that keeps stalling runs. It must send that
// much faster while it does, so that the link has work for the rest.
type duty struct {
	awake float64       // the share of the time that it ran, up to its last stall
	slept time.Duration // in that stall
}

// stalled notes that the relay, having woken at woke, was held up again between from and until.
func (d *duty) stalled(woke, from, until units.Instant) {
	if from > woke {
		d.awake = max(0.5, float64(from.Sub(woke))/float64(until.Sub(woke)))
	}
	d.slept = until.Sub(from)
}

// after returns the share of the time that the relay runs, once it has done so for
// a while. If the stalls have ended, what made up for them would overflow a short queue.
func (d *duty) after(ran time.Duration) float64 {
	return max(d.awake, float64(ran)/float64(max(ran+d.slept, 1)))
}
