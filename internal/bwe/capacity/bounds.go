package capacity

import (
	"cmp"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/bwe/path"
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
	// A pace that is too fast costs more than one that is too slow, so the likely rate
	// lies so many standard errors under a reading, up to a share of it.
	caution, mostCaution = 1.5, 0.15
)

// Bounds keeps the newest proof that the link carries a rate, and the newest that it
// does not. The zero Bounds knows nothing.
type Bounds struct {
	known      Estimate // its HighAt is zero once High has been disproved
	lowAt      units.Instant
	limitSince units.Instant // when the link last fell or grew
	proved     units.Bitrate // the most since then
	most       units.Bitrate // and ever
	fellFrom   units.Bitrate // the most that a policer may have been set to, before it fell
	variance   float64       // of Likely, as a share of it

	delivered   units.Bytes   // ever
	congested   units.Instant // when the link last was
	withinLimit units.Instant // when the video last gave no reason to doubt it
	usual       usual
	elastic     elastic
	doubt       doubt
	overruns    overruns
	trickle     trickle

	// The newest cluster, and how things stood when it began.
	cluster cluster
	before  Estimate
	video   units.Bitrate
	rested  mark // the start of the newest that found any bucket full
	widest  widest
	slopes  pool          // of the clusters in a row that had
	pooled  units.Bitrate // this rate
	shares  pool          // of the overload that a megabit a second adds to a link that others keep full
}

// Observe takes the samples of one report, which the gauge has already taken.
func (b *Bounds) Observe(now units.Instant, samples []path.Sample, g *path.Gauge) {
	probed, video := false, b.usual.rate()
	for i := range samples {
		s := &samples[i]
		b.delivered += s.Skipped // what a lost report covered was sent before this
		here := mark{s.At, b.delivered}
		if !s.Lost {
			b.delivered += units.Bytes(s.Size)
		}
		b.usual.add(s)
		b.weighTrickle(s, g)
		b.elastic.add(s, video, b.widest.rate, g)
		if s.Train != 0 && s.At >= b.cluster.last {
			if s.Train != b.cluster.id {
				b.begin(now, s.Train, here, g)
			} else if b.cluster.pausedBefore(s) {
				b.weigh(now, g)
				b.before = b.Estimate(now) // what its first part showed stands
			}
			b.cluster.add(s, here, g)
			probed = true
		}
	}
	e := &b.known
	if b.elastic.found != e.Elastic { // the bounds were of something else
		e.Elastic, e.HighAt, b.lowAt = b.elastic.found, 0, 0
	}
	if probed {
		b.weigh(now, g)
	} else {
		b.lapseQueue(now)
		b.weighVideo(now, video, g)
	}
	b.weighOverrun(now, samples, g)
}

// weighVideo takes the video's own rate as a lower bound, if it has met no queue and no bucket can have hidden one.
func (b *Bounds) weighVideo(now units.Instant, video units.Bitrate, g *path.Gauge) {
	calm := g.Queue < g.Empty(Unbounded)+g.Noise && now.Sub(b.congested) > usualMemory
	if calm && b.known.Bucket == 0 && b.known.Searched > video {
		b.prove(now, video.Times(1-slight))
	}
	// Video that stays well over a limit, by more than any bucket holds, disproves it.
	// Probes that are sized by so low a limit never would.
	if e := &b.known; !calm || !e.Limited || video < e.Likely.Times(moved) {
		b.withinLimit = now
	} else if (video - e.Likely).In(now.Sub(b.withinLimit)) > max(e.Bucket, b.kept(), video.In(deepestPolicer)) {
		e.Searched = max(e.Searched, video)
		b.prove(now, video.Times(1-slight))
	}
}

// kept returns the bucket that a link which is Shallow, or has trickled, has if it is a policer that has fallen.
func (b *Bounds) kept() units.Bytes {
	if l := b.known.Limiter; l != Shallow && (l != Unknown || !b.trickle.seen) {
		return 0
	}
	return max(b.most, b.fellFrom).In(deepestPolicer)
}

// begin takes the first packet of a cluster.
func (b *Bounds) begin(now units.Instant, id path.TrainID, here mark, g *path.Gauge) {
	const sharesMemory = 30 * time.Second
	pause, kept := here.at.Sub(b.cluster.last), 1.0
	if pause > deepestPolicer {
		b.rested = here
	}
	if pause > time.Second {
		kept = 0 // it is another search, of what may be another link
	}
	b.slopes.next(kept)
	b.shares.next(float64(sharesMemory) / float64(sharesMemory+pause))
	b.pooled, b.before, b.video = b.cluster.rate(), b.Estimate(now), b.usual.rate()
	b.cluster = cluster{id: id, start: here, idle: min(pause, time.Second), noise: g.Noise, resent: b.overruns.resent}
}

// prove takes a rate that the link has just carried.
func (b *Bounds) prove(now units.Instant, rate units.Bitrate) {
	e := &b.known
	if rate > e.Low || now.Sub(b.lowAt) > lowLasts && rate > 0 {
		e.Low, b.lowAt, b.proved, b.most = rate, now, max(b.proved, rate), max(b.most, rate)
	}
	if rate > e.High {
		e.HighAt = 0
	}
	if e.Limited && rate >= e.Likely.Times(1+slight) {
		b.limitSince = 0 // the link has grown, so the next limit is as new as one after a fall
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
		e.Likely, b.variance = rate.Times(1-min(caution*stderr, mostCaution)), variance
	}
	// What is measured is the time that a bit takes, so the rate may be further above than below.
	e.High, e.Limited, e.HighAt = rate.Times(1/(1-min(confidence*stderr, 0.5))), true, now
	if e.Low > e.High {
		e.Low, b.before.Low = 0, 0
	}
	most := e.High
	if e.Limiter == Policer { // its readings scatter more than their errors say
		most = most.Times(1 + 2*slight)
	}
	if fell := most < b.proved; fell || b.limitSince == 0 {
		b.limitSince, b.proved = now, 0
	}
}

// agree reports whether two rates may be the same, given the standard error of one.
func agree(a, b units.Bitrate, stderr float64) bool {
	by := moved + confidence*stderr
	return a < b.Times(by) && b < a.Times(by)
}

// Bottleneck takes the whole link's rate, which tells others' queue from our own.
func (b *Bounds) Bottleneck(rate units.Bitrate) { b.widest.rate = rate }

// Estimate returns the bounds. They lapse as their evidence ages, which is what makes the prober ask again.
func (b *Bounds) Estimate(now units.Instant) Estimate {
	e := b.known
	e.Kept = b.kept()
	if now.Sub(b.lowAt) > lowLasts {
		e.Low = 0
	}
	stood := e.HighAt.Sub(cmp.Or(b.limitSince, e.HighAt))
	if e.HighAt == 0 || now.Sub(e.HighAt) > min(max(stood, highLastsLeast), highLastsMost) {
		e.High = Unbounded
	}
	return e
}

// Resume starts from what another relay had learnt.
func (b *Bounds) Resume(now units.Instant, e Estimate) {
	e.HighAt = now
	*b = Bounds{known: e, lowAt: now, withinLimit: now, limitSince: now, variance: slight * slight, widest: widest{rate: e.Likely}}
	b.overruns.read = now
}
