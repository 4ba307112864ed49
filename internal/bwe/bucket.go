package bwe

import (
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/bwe/capacity"
	"github.com/steadycast/steadycast/internal/bwe/gcc"
)

// A layer that is lost within atOnce of being taken may have emptied a bucket. Fades seldom do that mostAtOnce times
// in a row, and leave the link at the same rate each time, to within a factor of sameRate.
const (
	atOnce     = 3 * time.Second
	mostAtOnce = 2
	sameRate   = 1.2
)

// bucket notices a carrier's policer or shaper behind a radio. Each frame passes it at the radio's
// rate, so the frames promise a layer that then fails at once. From then on only a probe can vouch for that layer.
type bucket struct {
	climbed  units.Instant
	failures int           // at once, in a row
	served   units.Bitrate // by the link, at the last of those
	doubted  units.Bitrate // the target that the layer needs
}

// hides reports whether the frames are not to be believed, given what probes have found.
func (b *bucket) hides(probed *capacity.Estimate) bool {
	if b.doubted != 0 && probed.Low.Times(gcc.Beta) >= b.doubted {
		b.doubted = 0
	}
	return b.doubted != 0
}

// failedAtOnce counts a failure, at which the link was serving that rate.
func (b *bucket) failedAtOnce(served units.Bitrate) {
	if served > b.served.Times(sameRate) || served.Times(sameRate) < b.served {
		b.failures = 0
	}
	b.failures, b.served = b.failures+1, served
}

// Climbed says that the sender has taken a higher layer.
func (e *Estimator) Climbed(now units.Instant) { e.bucket.climbed = now }

// Failed says that it has given up one that needed so high a target.
func (e *Estimator) Failed(now units.Instant, needed units.Bitrate) {
	b := &e.bucket
	if !e.estimate.Varying || b.climbed == 0 { // a fall in two steps is one failure
		return
	}
	if now.Sub(b.climbed) > atOnce {
		b.failures = 0
	} else if e.frames.Stalled() < b.climbed {
		b.failedAtOnce(e.estimate.Recent)
	}
	if b.climbed = 0; b.failures >= mostAtOnce || e.rate.dropping() && e.rate.delay < untroubled {
		b.doubted = needed
		e.capacity.Unprove()
	}
}
