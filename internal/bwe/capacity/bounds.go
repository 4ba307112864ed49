package capacity

import (
	"cmp"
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
	// While TCP raises the queue, video is served up to so many times more slowly than its share.
	elasticSqueeze = 1.7
)

// Bounds keeps the newest proof that the link carries a rate, and the newest that it
// does not. The zero Bounds knows nothing.
type Bounds struct {
	known      Estimate // its HighAt is zero once High has been disproved
	lowAt      units.Instant
	limitSince units.Instant // when the link last fell
	proved     units.Bitrate // the most since then
	most       units.Bitrate // and ever
	variance   float64       // of Likely, as a share of it

	delivered units.Bytes   // ever
	congested units.Instant // when the link last was
	usual     usual
	elastic   elastic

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
	} else if g.Queue < g.Empty(Unbounded)+g.Noise && e.Bucket == 0 && e.Searched > video && now.Sub(b.congested) > usualMemory {
		b.prove(now, video.Times(1-slight))
	}
}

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
	b.cluster = cluster{id: id, start: here, noise: g.Noise}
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
	e.High, e.Limited, e.HighAt = rate.Times(1/(1-min(confidence*stderr, 0.5))), true, now // the error is in the time that a bit takes
	if e.Low > e.High {
		e.Low, b.before.Low = 0, 0
	}
	// A policer's readings scatter more than their errors say.
	if fell := e.High < b.proved && (e.Limiter != Policer || e.High.Times(1+2*slight) < b.proved); fell || b.limitSince == 0 {
		b.limitSince, b.proved = now, 0
	}
}

// agree reports whether two rates may be the same, given the standard error of one.
func agree(a, b units.Bitrate, stderr float64) bool {
	by := moved + confidence*stderr
	return a < b.Times(by) && b < a.Times(by)
}

// Congested says that GCC has found the link overused, while it served that rate. What was proved no longer holds. But the rate that video
// is served at is too rough for an upper bound, and beside TCP congestion is the usual thing.
func (b *Bounds) Congested(now units.Instant, served units.Bitrate, g *path.Gauge) {
	e := &b.known
	if b.congested = now; e.Elastic {
		e.Low = min(e.Low, served.Times(elasticSqueeze))
		return
	}
	e.Low, b.before.Low, b.widest.at = 0, 0, 0
	if g.Queue > g.Usual()+2*g.Margin() {
		b.elastic.overloaded()
		b.usual = usual{} // the video is about to change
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
	b.before.Likely, b.before.Limited, b.slopes = e.Likely, e.Limited, pool{}
	if e.Limiter <= Queue && g.Loss.Overflowing() && g.Queue+g.Standing < g.Margin() {
		e.Limiter, e.Searched, b.before.Searched = Shallow, 0, 0 // or a policer has come into sight, which a search will tell
	}
}

// Overloaded says that the video has been too much for the link, which raises the queue just as TCP does.
func (b *Bounds) Overloaded(g *path.Gauge) {
	g.Tide.Forget()
	b.elastic.overloaded()
}

// Bottleneck takes the whole link's rate, which tells others' queue from our own.
func (b *Bounds) Bottleneck(rate units.Bitrate) { b.widest.rate = rate }

// Estimate returns the bounds. They lapse as their evidence ages, which is what makes the prober ask again.
func (b *Bounds) Estimate(now units.Instant) Estimate {
	e := b.known
	if now.Sub(b.lowAt) > lowLasts {
		e.Low = 0
	}
	if e.HighAt == 0 || now.Sub(e.HighAt) > min(max(e.HighAt.Sub(b.limitSince), highLastsLeast), highLastsMost) {
		e.High = Unbounded
	}
	return e
}

// Resume starts from what another relay had learnt.
func (b *Bounds) Resume(now units.Instant, e Estimate) {
	e.HighAt = now
	*b = Bounds{known: e, lowAt: now, limitSince: now, variance: slight * slight, widest: widest{rate: e.Likely}}
}

// usual is the rate at which video has got through over the last seconds. It leaves out
// the time that probes took, and that in which packets could not be timed.
type usual struct {
	bytes, seconds float64
	sent           units.Instant
}

const usualMemory = 2 * time.Second

func (u *usual) add(s *path.Sample) {
	gap := min(max(s.At.Sub(cmp.Or(u.sent, s.At)), 0), usualMemory)
	if u.sent = max(u.sent, s.At); s.Train != 0 || s.Doubtful {
		return
	}
	if gap > 0 { // most packets leave with the one before
		kept := 1 - gap.Seconds()/usualMemory.Seconds()
		u.bytes, u.seconds = kept*u.bytes, kept*u.seconds+gap.Seconds()
	}
	if !s.Lost {
		u.bytes += float64(s.Size)
	}
}

// rate is too low for its first second, so that no burst passes for one.
func (u *usual) rate() units.Bitrate { return units.Bitrate(8 * u.bytes / max(u.seconds, 1)) }
