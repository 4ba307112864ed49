package upload

import (
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
)

const (
	// A policer that is not met again is taken to rise by policerCreep each second,
	// and by doubtedCreep while that guess holds video back from a link that drops none.
	policerCreep, doubtedCreep = 0.01, 0.3
	// One that is well short of the video's rate, and leads to no shed, was only a dip.
	dipBelow, dipFor = 0.9, time.Second
	// Two overflows further apart than this do not bear each other out.
	policerMemory = 30 * time.Second
)

// policer is the rate at which the uplink last dropped video with no queue to warn of it.
// The estimator measures a policer only with probes, which a camera sends only while it lacks
// a layer. And on a thin link a whole bucket is a few packets, too few for a probe.
type policer struct {
	rate units.Bitrate // zero if there is none
	at   units.Instant
	// sure says that video has met it twice. One overflow may be a few losses that chance put
	// close together, which read as a policer just at the video's rate. And a probe reads one too low.
	sure bool
}

// met takes the rate of an overflow that is going on.
func (p *policer) met(now units.Instant, rate units.Bitrate, byProbe bool) {
	since := now.Sub(p.at)
	again := p.rate != 0 && since < policerMemory && (p.sure || since > overflowGap)
	*p = policer{rate: rate, at: now, sure: again && !byProbe}
}

// doubt takes a span of time in which video waited for the pace, and none was dropped.
func (p *policer) doubt(span time.Duration) { p.rate = p.rate.Times(1 + doubtedCreep*span.Seconds()) }

// limit returns the rate that video is held to now, or unbounded.
func (p *policer) limit(now units.Instant, video units.Bitrate) units.Bitrate {
	age := now.Sub(p.at)
	if p.rate == 0 || p.rate < video.Times(dipBelow) && age > dipFor {
		return unbounded
	}
	return p.rate.Times(1 + policerCreep*age.Seconds())
}
