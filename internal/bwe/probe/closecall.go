package probe

import (
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/bwe/capacity"
	"github.com/steadycast/steadycast/internal/bwe/path"
)

// Through jitter, the usual cluster is too fast for a link that is only just over an edge. Its queue then keeps the
// lower bound short, and the search ends at the first reading that is a little low. So a link that has missed
// an edge narrowly is asked next with a long cluster at hardly more than the edge, which it can carry whole.

const (
	// From so much noise on, short clusters cannot tell. Over blinding nor can a long one, and only a faster one shows room.
	blurred, blinding = 3 * time.Millisecond, 7 * time.Millisecond
	// A miss is narrow if the link's likely rate is between these shares of the edge.
	narrowFrom, narrowTo = 0.96, 1.25
	// That rate errs low, and through such noise may be only this share of the true one.
	lowestReading = 0.9
	// justOver is all that a long cluster's own error takes from what it proves.
	justOver = 1.008
	// A bucket comes off the proof, so the cluster lasts up to so many times that, within longestClose.
	perBucketClose, longestClose = 50, 2 * longest
)

// narrowly reports whether the link's queue puts its end about at an edge which it has not been proved to reach.
func narrowly(edge units.Bitrate, e *capacity.Estimate, g *path.Gauge) bool {
	return mayReach(edge, e, g) && e.Likely > edge.Times(narrowFrom)
}

// mayReach is narrowly, with the benefit of all doubt about the link's rate.
func mayReach(edge units.Bitrate, e *capacity.Estimate, g *path.Gauge) bool {
	return e.Limited && e.Limiter == capacity.Queue && !e.Elastic && g.Noise >= blurred && g.Noise < blinding && !g.Windowed() &&
		e.Low < edge && e.Likely > edge.Times(lowestReading) && e.Likely < edge.Times(narrowTo)
}

// closeCall returns the cluster that settles a question which was narrowly missed.
func closeCall(edge units.Bitrate, e *capacity.Estimate) (units.Bitrate, time.Duration) {
	hidden := edge.TimeFor(e.Hidden(edge))
	length := min(max(longest, perBucketClose*hidden), longestClose)
	return edge.Times(justOver + float64(hidden)/float64(length)), length
}

// Unconvinced reports whether an edge has been missed narrowly, and by short clusters alone.
// The upper bound that they gave is no reason to wait.
func (p *Prober) Unconvinced() bool { return p.missed && !p.close }
