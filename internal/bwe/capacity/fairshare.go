package capacity

import (
	"github.com/steadycast/steadycast/internal/base/units"
)

const (
	// Beside TCP, video and its parity may count on elasticShare of a link, and a layer is taken only within
	// safeElasticShare. No less than leastElasticShare will do: 85% of that is the 80% of a half that a layer is owed.
	elasticShare, safeElasticShare, leastElasticShare = 0.58, 0.535, 0.47
	// backOff is the error of any one cluster, which may have met TCP as it changed its rate.
	backOff = 0.2
)

// weighShare takes a cluster on a link that others keep full, and reports whether it was.
// All that the cluster adds is then queued or dropped, which gives its share of W.
func (b *Bounds) weighShare(now units.Instant, slope, stderr float64) bool {
	c := &b.cluster
	overload := (1+slope)*float64(c.bytes)/float64(max(c.bytes-c.dropped, 1)) - 1
	if overload <= significance*stderr {
		return false
	}
	sent := c.rate()
	b.widest.rate = sent.Times(1 / (1 + overload))
	added, off := max(sent-b.video, sent/2), stderr/overload
	perMegabit, stderr := b.shares.with(overload*float64(units.Mbps)/float64(added), 1/(backOff*backOff+off*off))
	whole := units.Mbps.Times(1 / perMegabit)
	b.limit(now, whole.Times(elasticShare), stderr/4)
	// A wide range of shares will do, and each cluster may cost a packet. So the bounds are drawn close.
	e := &b.known
	e.Low, b.lowAt = whole.Times(safeElasticShare*(1-stderr)), now
	e.High = max(e.Low, whole.Times(leastElasticShare*(1+confidence*stderr)))
	return true
}
