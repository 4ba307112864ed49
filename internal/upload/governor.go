package upload

import (
	"math/rand/v2"
	"time"

	"github.com/steadycast/steadycast/internal/bwe"
	"github.com/steadycast/steadycast/internal/bwe/probe"
	"github.com/steadycast/steadycast/internal/bwe/selector"
	"github.com/steadycast/steadycast/internal/media"
	"github.com/steadycast/steadycast/internal/units"
)

const (
	// An uplink must carry all the layers that fit in 95% of it, and may carry what fits at all.
	// A layer comes back between these multiples of the layers' wire rate.
	climbFrom, climbTo = 1.015, 1.05
	// A layer that is shed before it has done harm goes on for this long, so that its
	// viewers can move down without a freeze.
	notice = time.Second
	// A bottleneck that has grown by this factor is no longer the one that was probed.
	widened = 1.25
	// Beside TCP, the layers may take this share of the link.
	fairShare = 0.53
)

// governor decides how many layers an uplink carries. It outlives sessions.
//
// It has a viewer's estimator, prober and selector, on a ladder whose every rung needs what
// those below it do as well. But it does not shed on GCC's word, since with 5% to spare
// each keyframe is an overuse: that is for shortage to say. Nor does it probe the layers that
// it carries, since none is forbidden while it gets through.
type governor struct {
	estimator bwe.Estimator
	selector  selector.Selector
	random    *rand.Rand
	cluster   probe.Cluster
	probedAt  units.Bitrate // the bottleneck's rate during the last search

	limit    limit
	rival    rival
	shortage shortage

	parting int // how many layers were carried before, and are sent until partsAt
	partsAt units.Instant
}

// load is what the camera asks of the uplink.
type load struct {
	needs   needs
	backlog time.Duration // how long packets are waiting to be sent
	broke   bool          // a frame has gone stale while it waited
	// spare is how long a new packet could wait, here or on the way, and still be of use.
	spare time.Duration
}

func newGovernor(random *rand.Rand) governor {
	g := governor{estimator: bwe.NewEstimator(), random: random}
	g.selector.Resume(0, media.MaxLayers-1, [media.MaxLayers]uint8{}) // most uplinks carry them all
	return g
}

// carried returns how many layers the uplink has room for.
func (g *governor) carried() int { return int(g.selector.Layer()) + 1 }

// sending returns how many are being sent, which may take in one that has had its notice.
func (g *governor) sending(now units.Instant) int {
	if now < g.partsAt {
		return max(g.carried(), g.parting)
	}
	return g.carried()
}

// observe takes a report's reading. It reports whether the load has changed, so
// that what is in flight says nothing of it from now on.
func (g *governor) observe(now units.Instant, r reading, f *flight, l load) (changed bool) {
	g.estimator.Report(now, f.samples, &f.gauge)
	if r.resumed {
		g.shortage.resume()
	}
	before := g.carried()
	if r.span == 0 || l.needs[before].mean == 0 {
		g.shortage.interrupt()
		return false
	}
	g.rival.observe(now, r, f, l.needs[before].mean)
	g.limit.observe(now, r, f, l.backlog)

	rungs := rungsOf(&l)
	stay := rungs[before-1].Stay.To
	in := selector.Input{
		Target: max(stay, g.estimator.Target(now, stay)), Needs: &rungs, Cap: media.MaxLayers - 1,
		Spare: l.spare, Rising: g.estimator.Searching(),
	}
	if g.besideTCP() {
		in.Target, in.Rising = max(stay, f.bottleneck.rate().Times(fairShare*selector.Share)), false
	}
	if delivered, short := g.shortage.observe(r, f, l, g); short && l.needs[before].mean > l.needs[1].mean {
		in.Target = delivered.Times(1.1 * selector.Share)
		g.shed(now, &in, f, r.queue+l.backlog < harmfulDelay && !f.losses.overflowing)
	} else if g.selector.Select(now, &in, g.random); g.carried() > before {
		g.shortage = shortage{}
		g.limit.lift()
	}
	if changed = g.carried() != before; changed {
		// Only where TCP would have to give a layer back is it worth the risk of a wrong guess.
		wanted := l.needs[min(g.carried()+1, media.MaxLayers)].mean
		g.rival.relieved(now, f.bottleneck.rate().Times(fairShare) > wanted)
	}
	g.probe(now, &in, f, &l)
	return changed
}

// shed gives up the layers that are over the target, with notice if they have done no harm yet.
func (g *governor) shed(now units.Instant, in *selector.Input, f *flight, harmless bool) {
	if g.parting, g.partsAt = g.carried(), 0; harmless {
		g.partsAt = now.Add(notice)
	}
	g.selector.Shed(now, in, g.random)
	g.shortage.forgive()
	g.estimator.Forget()
	f.gauge.Loss.Forget(now)
	f.gauge.Tide.Forget()
}

// probe asks about the layers above, as far as the bottleneck could carry them.
func (g *governor) probe(now units.Instant, in *selector.Input, f *flight, l *load) {
	whole := min(f.bottleneck.rate(), roomyFor(l.needs[media.MaxLayers].mean))
	if g.estimator.Searching() {
		g.probedAt = whole
	} else if whole > g.probedAt.Times(widened) && g.probedAt != 0 {
		g.probedAt = 0
		g.estimator.Forget()
	}
	if next := in.Needs.Above(g.selector.Layer()); next != media.NoLayer && f.bottleneck.ceiling() < in.Needs[next].Wire.Times(0.7) && g.selector.Failures()[next] > 1 {
		g.selector.Troubled(now) // with the layer shed, only the bottleneck shows a relapse
	}
	var bands [media.MaxLayers]selector.Band
	for next := g.selector.Next(now, in); next != media.NoLayer; next = g.selector.Above(now, in, next) {
		if f.bottleneck.ceiling() < in.Needs[next].Wire.Times(0.9) || g.besideTCP() {
			break
		}
		bands[next] = in.Needs[next].Climb
	}
	spare := l.spare - f.gauge.Queue - l.backlog - viewersPart
	g.cluster = g.estimator.Probe(now, &f.gauge, l.needs[g.carried()].mean, spare, bands[:]...)
}

func roomyFor(video units.Bitrate) units.Bitrate { return video.Times(roomy) }

// interrupt forgets what was being measured.
func (g *governor) interrupt(now units.Instant) {
	g.estimator.Interrupt(now)
	g.shortage.interrupt()
}

// rungsOf returns what the selector is to know of each number of layers. Its rates are
// shares of the capacity, as the target is.
func rungsOf(l *load) (rungs selector.Needs) {
	for i := range rungs {
		need, below := l.needs[i+1], l.needs[i]
		// A keyframe must cross in time, though the layers below pass it now and then.
		rate := max(need.mean, need.keyframe.Over(l.spare)+below.mean/2).Times(selector.Share)
		rungs[i] = selector.Need{
			Live: need.mean > below.mean, Wire: need.mean,
			Stay:  selector.Band{To: need.least.Times(selector.Share)},
			Climb: selector.Band{From: rate.Times(climbFrom), To: rate.Times(climbTo)},
		}
	}
	return rungs
}

// besideTCP reports whether the queue is kept full by traffic that gives way.
func (g *governor) besideTCP() bool {
	return g.rival.greedy() || g.rival.present && g.estimator.Capacity().Elastic
}
