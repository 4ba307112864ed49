package path

import (
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
)

const (
	// widestWindow bounds what the wait for an overtaken packet takes from the time for its repair.
	widestWindow = 60 * time.Millisecond
	// The window closes by one part in so many of the time that passes: 1 ms a second.
	windowFade = 1000
)

// overtaking keeps a path that reorders from passing for one that loses packets.
//
// It is RACK's reordering window (RFC 8985 §3.3.2): a missing packet is lost only once
// one that was sent a window later has arrived. Until then its sample waits, and so do
// those behind it, so that every reader gets them in the order of sending. On a path that
// keeps order the window is zero, and nothing waits.
type overtaking struct {
	window time.Duration
	faded  units.Instant
	held   []heldSample
}

type heldSample struct {
	Sample
	n int64 // its transport sequence number
}

// learn takes a packet that turned up after one that was sent so much later.
// The widest yet is unlikely to be the widest of all, so it allows a quarter more.
func (o *overtaking) learn(by time.Duration, acked units.Instant) {
	o.fade(acked)
	o.window = min(max(o.window, by*5/4+time.Millisecond), widestWindow)
}

func (o *overtaking) fade(acked units.Instant) {
	o.window, o.faded = max(0, o.window-acked.Sub(o.faded)/windowFade), acked
}

// holding reports whether samples must go through hold.
func (o *overtaking) holding() bool { return o.window > 0 || len(o.held) > 0 }

// hold keeps a packet's sample. That of one that has turned up takes the place of its loss.
func (o *overtaking) hold(n int64, s Sample) {
	for i := len(o.held) - 1; i >= 0 && o.held[i].n >= n; i-- {
		if o.held[i].n == n {
			o.held[i].Sample = s
			return
		}
	}
	o.held = append(o.held, heldSample{s, n})
}

// awaits reports whether the packet's loss has yet to be told.
func (o *overtaking) awaits(n int64) bool { return len(o.held) > 0 && n >= o.held[0].n }

// release appends to samples all that are before the first packet that may yet turn up.
func (o *overtaking) release(samples []Sample, acked units.Instant) []Sample {
	o.fade(acked)
	i := 0
	for ; i < len(o.held) && (!o.held[i].Lost || acked.Sub(o.held[i].At) >= o.window); i++ {
		samples = append(samples, o.held[i].Sample)
	}
	o.held = append(o.held[:0], o.held[i:]...)
	return samples
}
