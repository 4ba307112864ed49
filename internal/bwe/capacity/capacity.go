// Package capacity estimates how fast a flow may send, and how sure that is.
//
// GCC notices a link that is overused, and nothing else. It cannot tell that
// there is room for a layer three times as large, or that the present one takes
// 95% of the link. An Estimate tells both.
package capacity

import (
	"math"
	"time"

	"github.com/steadycast/steadycast/internal/bwe/path"
	"github.com/steadycast/steadycast/internal/units"
)

// Unbounded is the High of a link whose limit is not known.
const Unbounded = units.Bitrate(math.MaxInt64 / 4)

// deepestBucket is the most that a policer is expected to let through at once, as
// time at its rate. Carriers set 100 to 500 ms (Flach et al., SIGCOMM 2016).
const deepestBucket = 600 * time.Millisecond

// Estimator turns the fates of packets into an Estimate.
type Estimator interface {
	// Observe takes the samples of one report, which the gauge has already taken.
	Observe(now units.Instant, samples []path.Sample, g *path.Gauge)
	// Congested says that GCC has found the link overused, while it served that rate.
	Congested(now units.Instant, served units.Bitrate, g *path.Gauge)
	// Estimate is called for every decision, and must be cheap. Its bounds widen
	// as their evidence ages, which is what makes the prober ask again.
	Estimate(now units.Instant) Estimate
	// Resume starts from what another relay had learnt.
	Resume(now units.Instant, e Estimate)
}

// Estimate is what a flow may count on, in IP bytes: the link's rate less the
// traffic that will not give way, or a fair part of it beside traffic that will.
type Estimate struct {
	// The capacity is very likely between Low and High.
	Low, High units.Bitrate
	// Likely is the rate to pace at. It is the link's limit if Limited, and
	// otherwise only the most that has been seen to pass. Zero is unknown.
	Likely  units.Bitrate
	Limited bool
	// Bucket is how much a shaper or a policer has been seen to let through
	// ahead of its rate. None hides a lower limit, up to the rate Searched.
	Bucket   units.Bytes
	Searched units.Bitrate
	// Policed says that the link drops what is over its limit, with no queue first.
	Policed bool
	// Shallow says that its queue holds only a packet or two, so it drops any burst.
	Shallow bool
	// Elastic says that traffic which gives way, such as TCP, keeps the link full.
	Elastic bool
}

// Hidden returns how much the link may take beyond rate without showing it.
func (e *Estimate) Hidden(rate units.Bitrate) units.Bytes {
	if rate <= e.Searched {
		return e.Bucket
	}
	return max(e.Bucket, rate.In(deepestBucket))
}

// Edge is a capacity that decides something. Any answer will do for a link
// between From and To, so that a question about it has an end. The zero Edge
// decides nothing.
type Edge struct{ From, To units.Bitrate }

// Straddles reports whether the link may be on either side of the edge.
func (e *Estimate) Straddles(edge Edge) bool { return e.Low < edge.From && e.High >= edge.To }
