package capacity

import (
	"math"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/bwe/path"
)

// What a probe cluster proves. In a first-in, first-out queue of rate W, of which others
// leave A, a cluster at rate r gains delay with slope (r - A) / W, and arrives at
// r / (1 + slope). That is at least A, so it is an upper bound; and with no slope, r is a
// lower one. A token bucket hides the slope until it is empty.

const (
	// crossTraffic is how many times A the whole link is allowed to be, in a lower bound.
	crossTraffic = 3
	// shortestProof keeps a burst that a small bucket has let through from passing for a rate.
	shortestProof = 120 * time.Millisecond
	// Sawtooth is about one rise and fall of TCP's window, on a lossy path that can carry video.
	// A rate that it allows for less says little, and one that it allows for so long is within sawtoothError of its mean.
	Sawtooth, sawtoothError = 600 * time.Millisecond, 0.1
	// mostByChance is the most of a cluster that counts as lost at random.
	mostByChance = 0.06
)

// weigh moves the bounds by what has been reported of the newest cluster.
func (b *Bounds) weigh(now units.Instant, g *path.Gauge) {
	c, e := &b.cluster, &b.known
	slope, stderr := c.slope()
	if math.IsInf(stderr, 1) && !c.overflowing(g) {
		return
	}
	if b.retract(); e.Elastic && b.weighShare(now, slope, stderr) {
		return
	}
	if b.policedTCP(g) {
		b.weighPolicedTCP(now)
		return
	}
	c.withheld, c.repaired = c.withheld || g.Withheld >= c.first, g.Resent > c.resent
	slope, stderr = b.pool(slope, stderr)
	switch served, spread := c.served(g); {
	case c.heldBack(served, spread, g):
		if b.weighBusyEnd(now, served, spread, g); e.Limiter == Policer {
			return
		}
	case c.overflowing(g):
		return
	case e.Limiter == Policer && c.dropped == 0 && slope*c.length().Seconds() < g.Margin().Seconds():
		// A policer that drops nothing has not been reached. Jitter delays packets more when they are closer together.
	case c.paused: // its mean rate is not the one that made its slope
	case slope > significance*stderr && slope*c.length().Seconds() > c.unevenness().Seconds():
		b.weighSlope(now, slope, stderr, g)
	case !e.Limited:
		e.Likely = max(e.Likely, (c.bytes - e.Bucket).Over(c.length()).Times(1/(1+max(0, slope+confidence*stderr))))
		b.widest.rate = max(b.widest.rate, e.Likely)
	}
	b.weighPassage(now, slope, stderr, g)
}

// retract takes back what earlier reports of the cluster seemed to show. It has one
// reading, its latest: the best of them all would be too good.
func (b *Bounds) retract() {
	e := &b.known
	e.Low, e.Searched, e.Likely, e.Limited = b.before.Low, b.before.Searched, b.before.Likely, b.before.Limited
	if e.Limiter == Queue { // a queue that is not there would cut short the search for a policer
		e.Limiter = b.before.Limiter
	}
}

// weighSlope takes a cluster that gained delay beyond doubt, though too little for its busy end to be timed.
func (b *Bounds) weighSlope(now units.Instant, slope, stderr float64, g *path.Gauge) {
	e, through := &b.known, b.cluster.rate().Times(1/(1+slope))
	if b.slowedTo(now, through, stderr/(1+slope)); slope < slight && b.before.Likely > through.Times(moved) {
		e.Likely, e.Limited = b.before.Likely, b.before.Limited // enough to doubt the layer, but not to slow its keyframes
	}
	if e.Limiter != Policer && b.before.Limited { // once might have been a lump of jitter
		e.Limiter, e.Searched = Queue, max(e.Searched, through)
		b.doubtQueue(now, g)
	}
}

// pool adds to a cluster's slope those of the clusters just before it, if they had the same rate
// and agree with it. Under heavy jitter, none that is short enough to be harmless says much alone.
func (b *Bounds) pool(slope, stderr float64) (float64, float64) {
	if math.IsInf(stderr, 1) {
		return slope, stderr
	}
	mean, spread := b.slopes.with(slope, 1/(stderr*stderr))
	faster := float64(b.cluster.rate())/float64(b.pooled) - 1
	if b.slopes.apart = math.Abs(faster) > 2*slight || math.Abs(mean-slope) > significance*stderr; b.slopes.apart {
		return slope, stderr
	}
	return mean, spread
}

// weighPassage finds a lower bound: what the link took, less what its bucket and its queue may have held.
func (b *Bounds) weighPassage(now units.Instant, slope, stderr float64, g *path.Gauge) {
	c, e := &b.cluster, &b.known
	took := c.bytes - c.dropped
	if c.delay.y/c.delay.n < (leastStanding + 5*c.noise).Seconds() { // with no queue to drop them, packets were lost by chance
		took += min(c.dropped, units.Bytes(min(3*g.Loss.Usual(), mostByChance)*float64(c.bytes)))
	}
	// No link speeds packets up, so a slope under zero is noise, and counts for nothing.
	// A slight one that may be noise is taken at face value, or no noisy link could be proved.
	growth := max(0, slope) + confidence*stderr
	growth += (crossTraffic - 1) * max(0, slope-confidence*stderr, growth-slight)
	over := max(time.Duration(float64(c.length())*(1+growth)), shortestProof)
	searched := took.Over(over + e.deepest())
	b.doubt.sounded = max(b.doubt.sounded, took.Over(over+deepestPolicer))
	if c.withheld { // TCP's window is the limit, and lets no search get past a bucket
		if over, searched = max(over, Sawtooth), Unbounded; c.length() >= Sawtooth {
			b.limit(now, took.Over(c.length()), sawtoothError)
		}
	}
	if g.Ordered && g.Cramped { // nor can a search that would lose more. A sounding looks for the bucket instead.
		searched = Unbounded
	}
	if b.kept() != 0 { // it may be a policer that has fallen, and kept its bucket
		searched = min(searched, (took - b.kept()).Over(over))
	}
	e.Searched = max(e.Searched, searched)
	b.prove(now, min((took-e.Bucket).Over(over), e.Searched))
}

// widest is the fastest that the link has lately served a cluster. W is no less.
type widest struct {
	rate, sent units.Bitrate
	at         units.Instant
}

// slowedTo takes the rate at which the link served the newest cluster, as an upper bound.
// If a faster one has been served faster there is other traffic, and A is r - slope × W.
func (b *Bounds) slowedTo(now units.Instant, served units.Bitrate, stderr float64) {
	if b.cluster.withheld {
		return
	}
	sent, w, least := b.cluster.rate(), &b.widest, served.Times(1-confidence*stderr)
	narrowed := served < w.rate.Times(1-slight) && sent > w.sent.Times(1/moved)
	if least > w.rate || narrowed || now.Sub(w.at) > highLastsMost {
		*w = widest{least, sent, now}
	} else if wider := float64(w.rate) / float64(served); wider > 1 && sent < served.Times(moved) {
		served, stderr = sent-(sent-served).Times(wider), stderr*wider
	}
	b.limit(now, served, stderr)
}
