package capacity

import (
	"math"
	"time"

	"github.com/steadycast/steadycast/internal/path"
	"github.com/steadycast/steadycast/internal/units"
)

const (
	// A link can fall below a layer's edge with no packet delayed, so a lower bound lasts only so long.
	lowLasts = 12 * time.Second
	// An upper bound lasts for as long as the limit has stood where it is, within these.
	// What has just taken the link is as likely to go as to stay.
	highLastsLeast, highLastsMost = 1500 * time.Millisecond, 14 * time.Second
	// congestedError is how far the rate that video is served at may be from the link's.
	congestedError = 0.1
	// moved is the factor between two limits that are not the same one.
	moved = 1.25
	// crossTraffic is how many times the flow's capacity the whole link may be. A queue
	// that is shared with others grows that much more slowly for the same excess.
	crossTraffic = 3
	// unnoticed is the slope below which that is ignored, or no noisy link could be proved.
	unnoticed = 0.05
	// deepestShaper is the most that a bucket with a queue lets through. More is a radio's own unevenness.
	deepestShaper = 120 * time.Millisecond
	// shallowestPolicer tells its bucket from a queue of a packet or two.
	shallowestPolicer = 25 * time.Millisecond
	// shortestProof keeps a burst that a small bucket has let through from passing for a rate.
	shortestProof = 120 * time.Millisecond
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
	usual         usual
	whole         whole
	before        Estimate // the newest cluster
	variance      float64  // of Likely, relative
	proved        units.Bitrate
	widestSent    units.Bitrate
	widestAt      units.Instant
	others        others
	video         units.Bitrate // that was being sent when the cluster began
	delivered     units.Bytes   // ever
	rested        mark          // the newest cluster that found any bucket full
}

// Observe implements Estimator.
func (b *Bounds) Observe(now units.Instant, samples []path.Sample, g *path.Gauge) {
	news := false
	for i := range samples {
		s := &samples[i]
		here := mark{s.At, b.delivered}
		if b.delivered += s.Skipped; !s.Lost {
			b.delivered += units.Bytes(s.Size)
		}
		b.usual.add(s)
		if b.others.add(s, g); s.Train == 0 || s.At < b.cluster.last {
			continue
		}
		if s.Train != b.cluster.id {
			if s.At.Sub(b.cluster.last) > deepestBucket {
				b.rested = here
			}
			b.before = b.Estimate(now)
			b.whole.next(s.At.Sub(b.cluster.last))
			b.cluster, b.video = cluster{id: s.Train, start: here}, b.usual.rate()
		}
		b.cluster.add(s, here, g)
		news = true
	}
	if b.others.elastic != b.known.Elastic {
		b.known.Elastic, b.highAt, b.lowAt = b.others.elastic, 0, 0
	}
	if news {
		b.weigh(now, g)
	} else if g.Queue < g.Empty(Unbounded)+g.Noise && b.known.Bucket == 0 && b.known.Searched > b.usual.rate() {
		b.prove(now, b.usual.rate().Times(1-unnoticed))
	}
}

// weigh moves the bounds by what has been reported of the newest cluster.
func (b *Bounds) weigh(now units.Instant, g *path.Gauge) {
	c, e := &b.cluster, &b.known
	sent := c.rate()
	slope, stderr := c.delay.fit(c.length(), jitter(g))
	if math.IsInf(stderr, 1) && !c.overflowing(g) {
		return
	}
	e.Low, e.Searched = b.before.Low, b.before.Searched // a cluster has one reading, its latest
	served, spread := c.served(g)
	slowed, overflowing := slope > significance*stderr, c.overflowing(g)
	through := sent.Times(1 / (1 + max(slope, 0)))
	if e.Elastic {
		// All that a cluster adds to a full link is queued or dropped, so that is its share of the whole.
		overload := (1+slope)*float64(c.bytes)/float64(max(c.bytes-c.dropped, 1)) - 1
		if overload > significance*stderr {
			b.others.widest = sent.Times(1 / (1 + overload))
			whole, stderr := b.whole.with(max(sent-b.video, sent/2), overload, stderr)
			b.limit(now, whole.Times(elasticShare), stderr/4) // a wide range of shares will do, and each cluster may cost a packet
			e.Low, b.lowAt = whole.Times(elasticShare*(1-stderr)), now
			return
		}
	}
	switch {
	case served != 0 && spread < 1.0/(2*significance) && served.Times(1+significance*spread) < sent:
		b.slowedTo(now, served, spread)
		queue := c.busy.queue/time.Duration(max(c.busy.arrived, 1)) - c.ahead
		drops := overflowing && queue < 3*leastQueue+4*g.Noise || b.before.Policed && queue < g.Margin()+2*g.Noise
		b.measureBucket(served, spread, drops, g)
		e.Policed = drops && e.Bucket > served.In(shallowestPolicer)
		if e.Shallow = drops && !e.Policed; drops {
			b.prove(now, served.Times(1-significance*spread))
		}
		if e.Policed {
			e.Bucket = max(e.Bucket, served.In(deepestBucket)) // it may not have been full, and outlasts a change of rate
			return
		}
	case overflowing:
		return
	case slowed || e.Limited && slope > stderr && agree(through, e.Likely, stderr/(1+slope)) && sent > e.Likely.Times(2):
		b.slowedTo(now, through, stderr/(1+slope))
		if slowed && !e.Policed && b.before.Limited && agree(through, b.before.Likely, 0) { // once may be a lump of jitter
			e.Searched = Unbounded
		}
	case !e.Limited:
		e.Likely = max(e.Likely, sent.Times(1/(1+max(0, slope+confidence*stderr))))
		b.others.widest = max(b.others.widest, e.Likely)
	}

	// What the link took, less what its bucket and its queue may have held.
	took := c.bytes - c.dropped
	if c.delay.y/c.delay.n < (leastStanding + 5*g.Noise).Seconds() { // with no queue to drop them, packets were lost by chance
		took += min(c.dropped, units.Bytes(min(3*g.Loss.Usual(), 0.06)*float64(c.bytes)))
	}
	growth := max(0, slope+confidence*stderr)
	growth += (crossTraffic - 1) * max(0, slope-confidence*stderr, growth-unnoticed)
	over := max(time.Duration(float64(c.length())*(1+growth)), shortestProof)
	e.Searched = max(e.Searched, took.Over(over+deepestBucket))
	low := min((took - e.Bucket).Over(over), e.Searched)
	if limit := b.before.Likely; b.before.Limited && low > limit && low < limit.Times(1+unnoticed) {
		low = (low + limit) / 2 // a link that is asked again and again says yes once by chance
	}
	b.prove(now, low)
}

// slowedTo takes the rate at which the link served the newest cluster.
//
// That is the capacity on a link that carries nothing else. In a queue shared with
// others a faster cluster is served faster, and what it lost of its rate was lost
// by the whole link's traffic alike.
func (b *Bounds) slowedTo(now units.Instant, served units.Bitrate, stderr float64) {
	sent := b.cluster.rate()
	if least := served.Times(1 - confidence*stderr); now.Sub(b.widestAt) > highLastsMost || least > b.others.widest || served < b.others.widest.Times(0.95) && sent > b.widestSent.Times(0.8) {
		b.others.widest, b.widestAt, b.widestSent = least, now, sent
	} else if wider := float64(b.others.widest) / float64(served); wider > 1 && sent < served.Times(moved) {
		served, stderr = sent-(sent-served).Times(wider), stderr*wider
	}
	b.limit(now, served, stderr)
}

// agree reports whether two rates may be the same, given the standard error of one.
func agree(a, b units.Bitrate, stderr float64) bool {
	by := moved + confidence*stderr
	return a < b.Times(by) && b < a.Times(by)
}

// measureBucket finds how much passed ahead of the link's rate before it became busy.
// A bucket may not have been full, so the most that was ever seen counts.
func (b *Bounds) measureBucket(served units.Bitrate, stderr float64, drops bool, g *path.Gauge) {
	const packet = 1500
	c, e := &b.cluster, &b.known
	most := served.Times(1 + stderr)
	ahead := max(c.aheadOf(most, c.start), c.aheadOf(most, b.rested))
	ahead -= packet + served.In(leastQueue+3*g.Noise) // that much is in a plain queue before it shows
	if e.Bucket = b.before.Bucket; ahead < e.Bucket/2 && !drops && b.video < served/2 && c.start == b.rested {
		e.Bucket = e.Bucket * 3 / 4 // with so little video it should have been full
	}
	if ahead > packet {
		e.Bucket = max(e.Bucket, ahead+packet)
	}
	if !drops {
		e.Bucket = min(e.Bucket, served.In(deepestShaper))
	}
	e.Searched = Unbounded
}

// prove takes a rate that the link has just carried.
func (b *Bounds) prove(now units.Instant, rate units.Bitrate) {
	e := &b.known
	if rate > b.Estimate(now).Low {
		e.Low, b.lowAt, b.proved = rate, now, max(b.proved, rate)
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
	variance := stderr * stderr
	if before := b.before; before.Limited && agree(rate, before.Likely, stderr) && stderr > unnoticed {
		weight := b.variance / (b.variance + variance) // of the newer: a rough reading adds little to a good one
		e.Likely = before.Likely + (rate - before.Likely).Times(weight)
		b.variance = min(b.variance*1.05, variance)
	} else {
		e.Likely, b.variance = rate.Times(1-min(stderr, 0.2)/2), variance
	}
	e.Limited = true
	b.bound(now, rate.Times(1+confidence*stderr))
}

// bound takes a rate that the link has just been found not to carry.
func (b *Bounds) bound(now units.Instant, rate units.Bitrate) {
	e := &b.known
	if rate < b.proved && (!e.Policed || rate.Times(1+2*unnoticed) < b.proved) || b.limitSince == 0 {
		b.limitSince, b.proved = now, 0
	}
	if e.High, b.highAt = rate, now; e.Low > e.High {
		e.Low, b.before.Low = 0, 0
	}
}

// Congested implements Estimator.
func (b *Bounds) Congested(now units.Instant, served units.Bitrate, g *path.Gauge) {
	e := &b.known
	if b.usual = (usual{}); e.Elastic { // beside TCP that is the usual thing, and shows no limit
		e.Low = min(e.Low, served.Times(moved))
		return
	}
	e.Low, b.before.Low, b.widestAt = 0, 0, 0
	if !e.Limited || !agree(served, e.Likely, congestedError) {
		e.Likely, e.Limited = served, g.Loss.Overflowing() || g.Busy.For > 2*shortestProof
		b.variance = congestedError * congestedError
	}
	if !e.Policed && !e.Shallow && g.Loss.Overflowing() && g.Queue+g.Standing < g.Margin() {
		e.Shallow, e.Searched, b.before.Searched = true, 0, 0 // or a policer has come into sight, which a search will tell
	}
}

// Estimate implements Estimator.
func (b *Bounds) Estimate(now units.Instant) Estimate {
	e := b.known
	if now.Sub(b.lowAt) > lowLasts && (!e.Policed && !e.Elastic || now.Sub(b.lowAt) > highLastsMost) {
		e.Low = 0
	}
	if b.highAt == 0 || now.Sub(b.highAt) > min(max(b.highAt.Sub(b.limitSince), highLastsLeast), highLastsMost) {
		e.High = Unbounded
	}
	return e
}

// Resume implements Estimator.
func (b *Bounds) Resume(now units.Instant, e Estimate) {
	b.known, b.lowAt, b.highAt, b.limitSince, b.others.widest = e, now, now, now, e.Likely
	b.variance = unnoticed * unnoticed
}
