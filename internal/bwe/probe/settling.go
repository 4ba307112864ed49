package probe

import (
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/bwe/capacity"
	"github.com/steadycast/steadycast/internal/bwe/path"
)

const (
	// steepest is the fastest cluster, in edges. It empties a bucket in the bucket's own time.
	steepest = 2
	// A cluster that is to settle a question lasts so many times the link's noise,
	// and its bucket, within shortest and longest.
	perNoise, perBucket = 150, 8
	shortest, longest   = 200 * time.Millisecond, 1200 * time.Millisecond
	// longestFastest is more than the ceiling on padding allows at that rate.
	longestFastest = 2 * time.Second
	// The search for a bucket is dear, so it goes so far past an edge that may yet move.
	searchMargin = 1.08
	// policedFor is how long a policer's rate takes to measure, once its bucket is empty.
	policedFor = 600 * time.Millisecond
	// A cluster proves a little less than its rate, so it goes overEdge. Over TCP it goes overWindow:
	// what it misses while the congestion window is small it must make up while that is large.
	overEdge, overWindow = 1.015, 1.2
	// On a link that has room, it is faster by fasterPerNoise for each second of noise, up to mostFaster.
	fasterPerNoise, mostFaster = 30, 0.3
	// surely is the share of its likely rate that a link is counted on for.
	surely = 0.95
)

// settling returns a cluster that a link at the edge could only just take: the edge's
// rate, and on top of that whatever a bucket or the noise would hide.
func (p *Prober) settling(edge units.Bitrate, e *capacity.Estimate, g *path.Gauge) (units.Bitrate, time.Duration) {
	if e.Limiter == capacity.Policer {
		rate := min(edge.Times(steepest), e.Likely+max(e.Likely, e.Bucket.Over(policedFor)))
		if !e.Limited && p.schedule.rest > 0 {
			rate = edge.Times(steepest) // it has risen, and to double its old rate at each search would take minutes
		}
		return rate, max(rate-e.Likely, rate/4).TimeFor(max(e.Bucket, e.Likely.In(policedFor))) + policedFor
	}
	if g.Windowed() {
		return edge.Times(overWindow), capacity.Sawtooth * 5 / 4
	}
	if edge > e.Searched {
		edge = edge.Times(searchMargin)
	}
	hidden := edge.TimeFor(e.Hidden(edge))
	length := max(perNoise*g.Noise, perBucket*edge.TimeFor(e.Bucket), shortest) + p.schedule.rest
	length = max(min(length, longest), hidden/(steepest-1))
	if e.Elastic { // only a steep one stands out from TCP's own slope
		return edge.Times(steepest), length
	}
	rate := edge.Times(overEdge + float64(hidden+3*g.Noise)/float64(length))
	// Under noise, room to spare shows sooner in a faster cluster.
	rate = max(rate, min(e.Likely.Times(surely), edge.Times(1+min(fasterPerNoise*g.Noise.Seconds(), mostFaster))))
	if rate > Fastest { // what it lacks in rate it makes up in time
		return Fastest, min(max(Fastest-edge, 1).TimeFor((rate - edge).In(length)), longestFastest)
	}
	return rate.Times(1 + p.shortfall), length
}
