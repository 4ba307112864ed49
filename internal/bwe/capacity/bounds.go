package capacity

import (
	"time"

	"github.com/steadycast/steadycast/internal/bwe/path"
	"github.com/steadycast/steadycast/internal/units"
)

const (
	// A link can fall below a layer's edge with no packet delayed, so a lower bound lasts only so long.
	lowLasts = 12 * time.Second
	// An upper bound lasts for as long as the limit has stood where it is, within these.
	// What has just taken the link is as likely to go as to stay.
	highLastsLeast, highLastsMost = 1500 * time.Millisecond, 14 * time.Second
	// slight is a difference in rate that is within the 85% rule's band, and moved
	// the factor between two limits that are not the same one.
	slight, moved = 0.05, 1.25
	// The rate that congested video is served at is the link's to within congestedError,
	// and is taken for its limit once it has been for congestedFor.
	congestedError, congestedFor = 0.1, 240 * time.Millisecond
)

// Bounds is an Estimator that keeps the newest proof that the link carries a rate,
// and the newest that it does not. The zero Bounds knows nothing.
type Bounds struct {
	known         Estimate
	lowAt, highAt units.Instant // highAt is zero once High has been disproved
	limitSince    units.Instant // when the link last fell
	most          units.Bitrate // that was ever proved
	proved        units.Bitrate // the most since then
	variance      float64       // of Likely, as a share of it

	delivered units.Bytes // ever
	usual     usual
	others    others

	// The newest cluster, and how things stood when it began.
	cluster cluster
	before  Estimate
	video   units.Bitrate
	rested  mark // the start of the newest that found any bucket full
	widest  widest
	whole   whole
}

// Observe implements Estimator.
func (b *Bounds) Observe(now units.Instant, samples []path.Sample, g *path.Gauge) {
	probed := false
	for i := range samples {
		s := &samples[i]
		here := mark{s.At, b.delivered}
		if b.delivered += s.Skipped; !s.Lost {
			b.delivered += units.Bytes(s.Size)
		}
		b.usual.add(s)
		b.others.add(s, b.widest.rate, g)
		if s.Train != 0 && s.At >= b.cluster.last {
			if s.Train != b.cluster.id {
				b.begin(now, s.Train, here)
			} else if b.cluster.pausedBefore(s) {
				b.weigh(now, g)
				b.before = b.Estimate(now) // what its first part showed stands
			}
			b.cluster.add(s, here, g)
			probed = true
		}
	}
	e := &b.known
	if b.others.elastic != e.Elastic { // the bounds were of something else
		e.Elastic, b.highAt, b.lowAt = b.others.elastic, 0, 0
	}
	if video := b.usual.rate(); probed {
		b.weigh(now, g)
	} else if g.Queue < g.Empty(Unbounded)+g.Noise && e.Bucket == 0 && e.Searched > video {
		b.prove(now, video.Times(1-slight))
	}
}

func (b *Bounds) begin(now units.Instant, id path.TrainID, here mark) {
	pause := here.at.Sub(b.cluster.last)
	if pause > deepestBucket {
		b.rested = here
	}
	b.whole.next(pause)
	b.cluster, b.before, b.video = cluster{id: id, start: here}, b.Estimate(now), b.usual.rate()
}

// prove takes a rate that the link has just carried.
func (b *Bounds) prove(now units.Instant, rate units.Bitrate) {
	e := &b.known
	if rate > e.Low || b.lowLapsed(now) && rate > 0 {
		e.Low, b.lowAt, b.proved, b.most = rate, now, max(b.proved, rate), max(b.most, rate)
	}
	if rate > e.High {
		b.highAt = 0
	}
	if rate > e.Likely {
		e.Likely, e.Limited = rate, e.Limited && rate < e.Likely.Times(1+slight)
	}
}

// limit takes a rate at which the link has just been found to end, and its relative standard error.
func (b *Bounds) limit(now units.Instant, rate units.Bitrate, stderr float64) {
	e, variance := &b.known, stderr*stderr
	if was := b.before.Likely; b.before.Limited && agree(rate, was, stderr) && stderr > slight {
		e.Likely = was + (rate - was).Times(b.variance/(b.variance+variance)) // a rough reading adds little to a good one
		b.variance = min(b.variance*(1+slight), variance)
	} else {
		e.Likely, b.variance = rate.Times(1-min(1.5*stderr, 0.15)), variance
	}
	e.High, e.Limited, b.highAt = rate.Times(1+confidence*stderr), true, now
	if e.Low > e.High {
		e.Low, b.before.Low = 0, 0
	}
	// A policer's readings scatter more than their errors say.
	if fell := e.High < b.proved && (!e.Policed || e.High.Times(1+2*slight) < b.proved); fell || b.limitSince == 0 {
		b.limitSince, b.proved = now, 0
	}
}

// agree reports whether two rates may be the same, given the standard error of one.
func agree(a, b units.Bitrate, stderr float64) bool {
	by := moved + confidence*stderr
	return a < b.Times(by) && b < a.Times(by)
}

// Congested implements Estimator. What was proved no longer holds. But the rate that video
// is served at is too rough for an upper bound, and beside TCP congestion is the usual thing.
func (b *Bounds) Congested(_ units.Instant, served units.Bitrate, g *path.Gauge) {
	e := &b.known
	if b.usual = (usual{}); e.Elastic {
		e.Low = min(e.Low, served.Times(moved))
		return
	}
	e.Low, b.before.Low, b.widest.at = 0, 0, 0
	if g.Queue > g.Usual()+2*g.Margin() {
		b.others.overloaded()
	}
	if busy := g.Busy.Rate(); busy != 0 {
		served = min(served, busy) // without the benefit of the doubt that a layer gets
	}
	if !e.Limited || served < e.Likely && !agree(served, e.Likely, congestedError) {
		e.Likely, e.Limited = served, g.Loss.Overflowing() || g.Busy.For > congestedFor
		b.variance = congestedError * congestedError
	} else if g.Busy.For > congestedFor && b.variance > slight*slight/4 {
		e.Likely = min(e.Likely, served)
	}
	b.before.Likely, b.before.Limited = e.Likely, e.Limited
	if !e.Policed && !e.Shallow && g.Loss.Overflowing() && g.Queue+g.Standing < g.Margin() {
		e.Shallow, e.Searched, b.before.Searched = true, 0, 0 // or a policer has come into sight, which a search will tell
	}
}

// Estimate implements Estimator.
func (b *Bounds) Estimate(now units.Instant) Estimate {
	e := b.known
	if b.lowLapsed(now) {
		e.Low = 0
	}
	if b.highAt == 0 || now.Sub(b.highAt) > min(max(b.highAt.Sub(b.limitSince), highLastsLeast), highLastsMost) {
		e.High = Unbounded
	}
	return e
}

func (b *Bounds) lowLapsed(now units.Instant) bool {
	if b.known.Policed || b.known.Elastic { // one cluster renews both bounds
		return now.Sub(b.lowAt) > highLastsMost
	}
	return now.Sub(b.lowAt) > lowLasts
}

// Resume implements Estimator.
func (b *Bounds) Resume(now units.Instant, e Estimate) {
	*b = Bounds{known: e, lowAt: now, highAt: now, limitSince: now, variance: slight * slight, widest: widest{rate: e.Likely}}
}

// usual is the rate at which packets other than probes have got through, over the last seconds.
type usual struct {
	bytes float64
	sent  units.Instant
}

const usualMemory = 2 * time.Second

func (u *usual) add(s *path.Sample) {
	if s.At > u.sent {
		u.bytes, u.sent = u.bytes*max(0, 1-float64(s.At-u.sent)/float64(usualMemory)), s.At
	}
	if !s.Lost && s.Train == 0 {
		u.bytes += float64(s.Size)
	}
}

func (u *usual) rate() units.Bitrate { return units.Bytes(u.bytes).Over(usualMemory) }
