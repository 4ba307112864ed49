package encode

import (
	"sync"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
)

const (
	// An encoder that is in control stays within this much of its bitrate, but for a burst of under longestBurst.
	bitrateMargin = 1.03
	longestBurst  = time.Second
	// freeze is the gap between frames that viewers count as one.
	freeze = 200 * time.Millisecond
)

// overshoot is a leaky bucket that holds a layer to its bitrate when its encoder cannot. libvpx has no coarser
// quantiser to go to when a camera shakes over fine detail, and a link that just carries the layer would then freeze.
type overshoot struct {
	bitrate units.Bitrate

	mu      sync.Mutex
	excess  units.Bytes
	leftOut bool // the last picture was
}

// add takes the size of a frame that the encoder has made.
func (o *overshoot) add(size units.Bytes) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.excess = min(o.excess+size, o.bitrate.In(2*longestBurst))
}

// admits reports whether to encode the next picture, which lasts so long and has a share of the bitrate. It never leaves out two in a row, which would be a freeze.
func (o *overshoot) admits(interval time.Duration, share float64) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.excess = max(0, o.excess-o.bitrate.Times(bitrateMargin*share).In(interval))
	o.leftOut = !o.leftOut && o.excess > o.bitrate.In(longestBurst) && 2*interval < freeze
	return !o.leftOut
}
