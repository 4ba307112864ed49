package capacity

import (
	"math"
	"time"

	"github.com/steadycast/steadycast/internal/path"
	"github.com/steadycast/steadycast/internal/units"
)

const (
	// A link can fall below a layer's edge with no packet delayed, so a lower bound lasts only so long.
	lowLasts = 9 * time.Second
	// An upper bound lasts for as long as the limit has stood where it is, within these.
	// What has just taken the link is as likely to go as to stay.
	highLastsLeast, highLastsMost = 1500 * time.Millisecond, 14 * time.Second
	// moved is the factor between two limits that are not the same one.
	moved = 1.25
	// crossTraffic is how many times the flow's capacity the whole link may be. A queue
	// that is shared with others grows that much more slowly for the same excess.
	crossTraffic = 3
	// elasticShare is how much of a link may be counted on beside TCP. 85% of it is about half.
	elasticShare = 0.58
)

// Bounds is an Estimator that keeps the newest proof that the link carries a rate,
// and the newest that it does not. The zero Bounds knows nothing.
type Bounds struct {
	known         Estimate
	lowAt, highAt units.Instant
	limitSince    units.Instant
	cluster       cluster
	delivered     units.Bytes // ever
	rested        mark        // the newest cluster that found any bucket full
}

// Observe implements Estimator.
func (b *Bounds) Observe(now units.Instant, samples []path.Sample, g *path.Gauge) {
	if elastic := g.Tide.Running; elastic != b.known.Elastic {
		b.known.Elastic, b.highAt = elastic, 0
	}
	news := false
	for i := range samples {
		s := &samples[i]
		here := mark{s.At, b.delivered}
		if !s.Lost {
			b.delivered += units.Bytes(s.Size)
		}
		if s.Train == 0 || s.At < b.cluster.last {
			continue
		}
		if s.Train != b.cluster.id {
			if s.At.Sub(b.cluster.last) > deepestBucket {
				b.rested = here
			}
			b.cluster = cluster{id: s.Train, start: here}
		}
		b.cluster.add(s, here, g)
		news = true
	}
	if news {
		b.weigh(now, g)
	}
}

// weigh moves the bounds by what has been reported of the newest cluster.
func (b *Bounds) weigh(now units.Instant, g *path.Gauge) {
	c, e := &b.cluster, &b.known
	sent := c.rate()
	slope, stderr := c.delay.fit(c.length(), jitter(g))
	if math.IsInf(stderr, 1) {
		return
	}
	if e.Elastic {
		b.weighShare(now, sent-g.Tide.Usual(), slope, stderr)
		return
	}
	served, spread := c.served(g)
	switch overflowing := c.overflowing(g); {
	case served != 0 && spread < 1.0/(2*significance) && served.Times(1+significance*spread) < sent:
		b.limit(now, served, spread)
		b.measureBucket(served, g)
		if e.Policed = overflowing && c.busy.queue < c.ahead+g.Margin(); e.Policed {
			e.Searched = served
			b.prove(now, served.Times(1-confidence*spread))
			return
		}
	case overflowing:
		return
	case slope > significance*stderr:
		b.limit(now, sent.Times(1/(1+slope)), stderr/(1+slope))
	case !e.Limited:
		e.Likely = max(e.Likely, sent.Times(1/(1+max(0, slope+confidence*stderr))))
	}

	// What the link took, less what its bucket and its queue may have held.
	took := c.bytes - max(0, c.dropped-units.Bytes(3*g.Loss.Usual()*float64(c.bytes)))
	over := time.Duration(float64(c.length()) * (1 + max(0, crossTraffic*max(0, slope)+confidence*stderr)))
	e.Searched = max(e.Searched, took.Over(over+deepestBucket))
	b.prove(now, min((took-e.Bucket).Over(over), e.Searched))
}

// measureBucket finds how much passed ahead of the link's rate before it became busy.
// A bucket may not have been full, so the most that was ever seen counts.
func (b *Bounds) measureBucket(served units.Bitrate, g *path.Gauge) {
	const packet = 1500
	c, e := &b.cluster, &b.known
	if ahead := max(c.aheadOf(served, c.start), c.aheadOf(served, b.rested)); ahead > 2*packet+served.In(g.Margin()) {
		e.Bucket = max(e.Bucket, ahead)
	}
	e.Searched = Unbounded
}

// weighShare takes a cluster that was added to a full link. All of the addition
// goes into the queue, so the slope is its share of the whole.
func (b *Bounds) weighShare(now units.Instant, added units.Bitrate, slope, stderr float64) {
	if slope > significance*stderr && added > 0 {
		b.limit(now, added.Times(elasticShare/slope), stderr/slope)
		b.prove(now, added.Times(elasticShare/(slope+stderr)))
	}
}

// prove takes a rate that the link has just carried.
func (b *Bounds) prove(now units.Instant, rate units.Bitrate) {
	e := &b.known
	if rate > b.Estimate(now).Low {
		e.Low, b.lowAt = rate, now
	}
	if rate > e.High {
		b.highAt = 0
	}
	if rate > e.Likely {
		e.Likely, e.Limited = rate, e.Limited && rate < e.Likely.Times(1.05)
	}
}

// limit takes a rate at which the link has just been found to end, and its standard error.
func (b *Bounds) limit(now units.Instant, rate units.Bitrate, stderr float64) {
	e := &b.known
	if !e.Limited || rate > e.Likely.Times(moved) || e.Likely > rate.Times(moved) {
		b.limitSince = now
	}
	e.High, e.Likely, e.Limited, b.highAt = rate.Times(1+confidence*stderr), rate, true, now
	if e.Low > e.High {
		e.Low = 0
	}
}

// Congested implements Estimator.
func (b *Bounds) Congested(now units.Instant, served units.Bitrate, g *path.Gauge) {
	e := &b.known
	e.Low, e.Likely, e.Limited, b.limitSince = 0, served, true, now
}

// Estimate implements Estimator.
func (b *Bounds) Estimate(now units.Instant) Estimate {
	e := b.known
	if now.Sub(b.lowAt) > lowLasts && (!e.Policed || now.Sub(b.lowAt) > highLastsMost) {
		e.Low = 0
	}
	if b.highAt == 0 || now.Sub(b.highAt) > min(max(b.highAt.Sub(b.limitSince), highLastsLeast), highLastsMost) {
		e.High = Unbounded
	}
	return e
}

// Resume implements Estimator.
func (b *Bounds) Resume(now units.Instant, e Estimate) {
	b.known, b.lowAt, b.highAt, b.limitSince = e, now, now, now
}
