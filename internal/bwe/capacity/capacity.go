// Package capacity estimates how fast a flow may send, and how sure that is.
//
// GCC notices a link that is overused, and nothing else. It cannot tell that
// there is room for a layer three times as large, or that the present one takes
// 95% of the link. An Estimate tells both.
package capacity

import (
	"math"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
)

// Unbounded is the High of a link whose limit is not known.
const Unbounded = units.Bitrate(math.MaxInt64 / 4)

// The most that a token bucket is expected to let through at once, as time at its rate. Carriers
// give a policer 100 to 500 ms (Flach et al., SIGCOMM 2016). A shaper has a queue, and needs less.
const deepestPolicer, deepestShaper = 600 * time.Millisecond, 120 * time.Millisecond

// DeepestBucket returns the most that a policer of that rate is expected to let through at once.
func DeepestBucket(rate units.Bitrate) units.Bytes { return rate.In(deepestPolicer) }

// Limiter is what a link does with traffic that is over its limit.
type Limiter uint8

// The limiters.
const (
	Unknown Limiter = iota
	Queue           // holds it, perhaps behind a shaper's bucket
	Policer         // drops it, once a bucket is empty
	Shallow         // drops any burst: its queue holds a packet or two
)

// Estimate is what a flow may count on, in IP bytes: the link's rate less the
// traffic that will not give way, or a fair part of it beside traffic that will.
type Estimate struct {
	// The capacity is very likely between Low and High, which was last confirmed at HighAt.
	Low, High units.Bitrate
	HighAt    units.Instant
	// Likely is the rate to pace at. It is the link's limit if Limited, and
	// otherwise only the most that has been seen to pass. Zero is unknown.
	Likely  units.Bitrate
	Limited bool
	Limiter Limiter
	// Bucket is how much the link has been seen to let through ahead of its rate.
	// No larger one hides a lower limit, up to the rate Searched.
	Bucket   units.Bytes
	Searched units.Bitrate
	// Kept is the bucket that a Shallow link may have, if it is a policer that has fallen.
	Kept units.Bytes
	// Elastic says that traffic which gives way, such as TCP, keeps the link full.
	Elastic bool
	// Varying says that the link's rate changes from second to second, so the estimate is that of Frames.
	// Likely is then the mean of the last seconds, and Recent the rate of the last moments, stalls aside.
	Varying bool
	Recent  units.Bitrate
}

// Hidden returns how much the link may take beyond rate without showing it.
func (e *Estimate) Hidden(rate units.Bitrate) units.Bytes {
	if rate <= e.Searched {
		return e.Bucket
	}
	return max(e.Bucket, e.Kept, rate.In(e.deepest()))
}

func (e *Estimate) deepest() time.Duration {
	if e.Limiter == Queue {
		return deepestShaper
	}
	return deepestPolicer
}

// Edge is a capacity that decides something. Any answer will do for a link
// between From and To, so that a question about it has an end. The zero Edge
// decides nothing.
type Edge struct{ From, To units.Bitrate }

// Straddles reports whether the link may be on either side of the edge. One whose queue
// puts it within the band is not yet a no: the layer's own rate is often read 1% high.
func (e *Estimate) Straddles(edge Edge) bool {
	within := e.Limited && e.Limiter == Queue && min(e.Likely, e.High) >= edge.From
	return e.Low < edge.From && (e.High >= edge.To || within)
}
