package upload

import (
	"math/rand/v2"
	"time"

	"github.com/steadycast/steadycast/internal/bwe"
	"github.com/steadycast/steadycast/internal/bwe/capacity"
	prober "github.com/steadycast/steadycast/internal/bwe/probe"
	"github.com/steadycast/steadycast/internal/bwe/selector"
	"github.com/steadycast/steadycast/internal/media"
	"github.com/steadycast/steadycast/internal/units"
)

// An uplink must carry all the layers that fit in 95% of it, and may carry what fits
// at all. The hysteresis lies between, at these multiples of the layers' wire rate.
const stayFrom, stayTo, climbFrom, climbTo = 0.97, 1, 1.015, 1.05

// estimated governs an uplink as a viewer's link is governed: by the same estimator,
// prober and selector. Only the ladder differs. A camera sends all the layers up to
// the one chosen, so each rung needs what those below it do as well.
type estimated struct {
	bwe.Estimator
	selector selector.Selector
	random   *rand.Rand
	cluster  prober.Cluster
	broken   units.Instant
	calm     units.Instant // when a report last showed neither queue nor loss
	video    units.Bitrate // that is carried

	parting int // how many layers were carried before, and are sent until partsAt
	partsAt units.Instant
}

func newEstimated(e bwe.Estimator, random *rand.Rand) *estimated {
	g := &estimated{Estimator: e, random: random}
	g.selector.Resume(0, media.MaxLayers-1, [media.MaxLayers]uint8{}) // most uplinks carry them all
	return g
}

func (g *estimated) layers(now units.Instant) (carried, sending int) {
	if carried = int(g.selector.Layer()) + 1; now < g.partsAt {
		return carried, max(carried, g.parting)
	}
	return carried, carried
}

func (g *estimated) observe(now units.Instant, r reading, f *flight, l load) (changed bool) {
	g.Report(now, f.samples, &f.gauge)
	before, _ := g.layers(now)
	if l.needs[before].mean == 0 {
		return false
	}
	if g.video = l.needs[before].mean; r.queue == 0 && r.runs == 0 {
		g.calm = now
	}
	// A sender that holds frames back hides a shortfall from the estimator. To viewers they are as good as broken.
	link := g.conditions(now, f, g.video)
	late := r.queue+l.backlog > harmfulDelay+l.needs[before].keyframeWait() && !link.mayYield
	if (l.broke || late) && !r.resumed {
		g.broken = now
	}
	rungs, spare := rungsOf(&l), l.spare-f.gauge.Queue-l.backlog
	in := selector.Input{
		Target: g.Target(now, rungs[before-1].Stay.To), Needs: &rungs, Cap: media.MaxLayers - 1,
		Spare: spare - viewersPart/2, Broken: g.broken, Rising: g.Searching(),
	}
	if g.Congested() && link.mayYield && !link.elastic {
		in.Target = rungs[before-1].Stay.To // a shed costs every viewer, and TCP's slow start is soon over
	}
	g.selector.Select(now, &in, g.random) // the base is sent even if it is starved: there is nobody to make room for
	carried, _ := g.layers(now)
	if carried < before {
		if g.parting, g.partsAt = before, 0; !g.Congested() {
			g.partsAt = now.Add(notice)
		}
		f.gauge.Loss.Forget(now)
	}

	var bands [media.MaxLayers]selector.Band
	if carried > 1 {
		bands[0] = rungs[carried-1].Stay
	}
	for next := g.selector.Next(now, &in); next != media.NoLayer; next = g.selector.Above(now, &in, next) {
		bands[next] = rungs[next].Climb
	}
	g.cluster = g.Probe(now, &f.gauge, l.needs[carried].mean, spare-viewersPart, bands[:]...)
	return carried != before
}

// rungsOf returns what the selector is to know of each number of layers. Its rates are
// shares of the capacity, as the target is.
func rungsOf(l *load) (rungs selector.Needs) {
	for i := range rungs {
		need, below := l.needs[i+1], l.needs[i]
		rate := max(need.mean, need.keyframe.Over(l.spare)+below.mean/2).Times(selector.Share)
		rungs[i] = selector.Need{
			Live: need.mean > below.mean, Wire: need.mean,
			Stay:  selector.Band{From: rate.Times(stayFrom), To: rate.Times(stayTo)},
			Climb: selector.Band{From: rate.Times(climbFrom), To: rate.Times(climbTo)},
		}
	}
	return rungs
}

func (g *estimated) conditions(now units.Instant, f *flight, _ units.Bitrate) conditions {
	e := g.Capacity()
	c := conditions{ceiling: f.bottleneck.ceiling(), capacity: min(e.High, unbounded), policed: e.Limiter == capacity.Policer}
	if e.Limited {
		c.capacity = e.Likely
	}
	if e.Elastic {
		c.elastic, c.standing, c.crowdedOut = true, true, f.gauge.Loss.Seen()
	}
	c.mayYield = e.Elastic || f.bottleneck.rate() > g.video.Times(roomy) && now.Sub(g.calm) < slowStart
	return c
}

func (g *estimated) interrupt(now units.Instant) { g.Interrupt(now) }

// pace returns how fast packets may leave. A queue is better kept here than in the
// modem, since the base layer and repairs can pass it. But the pace stays above the
// video's rate, so that a link too narrow for that shows.
func (g *estimated) pace(video, ceiling units.Bitrate, backlog time.Duration) units.Bitrate {
	late := float64(backlog) / float64(hurryAfter)
	pace := max(paceFactor*video, leastPace).Times(1 + late)
	switch e := g.Capacity(); {
	case e.Elastic: // TCP leaves us what we take, so a backlog is ours to clear
		pace = video.Times(gentle * (1 + late/2))
	case e.Limited:
		pace = min(pace, e.Likely)
	default:
		pace = min(pace, e.High)
	}
	return max(min(pace, ceiling), video.Times(overVideo), 100*units.Kbps)
}
