package bwe

import (
	"cmp"
	"math/rand/v2"
	"time"

	"github.com/steadycast/steadycast/internal/bwe/capacity"
	"github.com/steadycast/steadycast/internal/bwe/path"
	"github.com/steadycast/steadycast/internal/bwe/probe"
	"github.com/steadycast/steadycast/internal/bwe/selector"
	"github.com/steadycast/steadycast/internal/bwe/share"
	"github.com/steadycast/steadycast/internal/control"
	"github.com/steadycast/steadycast/internal/media"
	"github.com/steadycast/steadycast/internal/prefetch"
	old "github.com/steadycast/steadycast/internal/selector"
	"github.com/steadycast/steadycast/internal/units"
)

// tick is the longest between decisions when no reports come.
const tick = 100 * time.Millisecond

// besideParity is the room left beside a layer that depends on parity: all that can be, since a
// lossy link must be given a layer that fits within 80% of it.
const besideParity = selector.Share/0.8 - 1

// Policy chooses one viewer's layers.
type Policy struct {
	Estimator
	member share.Member
	share  share.Share // as of the last decision

	random   *rand.Rand
	selector selector.Selector
	overhead float64 // that each layer is taken to need beside it
	began    units.Instant
	lag      lag
	needs    selector.Needs
	rates    [media.MaxLayers]units.Bitrate
	target   units.Bitrate
}

// NewPolicy returns a Policy that starts on the base layer.
func NewPolicy(random *rand.Rand) *Policy { return &Policy{Estimator: NewEstimator(), random: random} }

// Prefetch fetches what a report and a decision read.
func (p *Policy) Prefetch() { prefetch.Of(p) }

// Decide is called after each report, and at the last Decision's Next.
func (p *Policy) Decide(now units.Instant, v *old.View) old.Decision {
	if !p.lag.holds(now) { // catching up makes any link look rough
		p.overhead = roughness(v.Gauge)
	}
	if v.Reserved != 0 {
		p.overhead = besideParity
	}
	overhead, standing := p.overhead, max(0, v.Gauge.Standing-v.Gauge.Margin())
	for l := range p.needs {
		room := v.KeyframeRoom[l] - standing
		if p.burstRate().In(room) > v.Ladder[l].Keyframe*21/20 {
			room = media.Deadline * 10 // a keyframe is a burst, so the rate that bursts are served at is proof enough
		}
		rung := v.Ladder[l]
		if rung.Unused > 0 { // a still scene shows nothing new of the rate that it will move at
			rung.Rate = max(rung.Rate, p.rates[l])
		}
		p.rates[l], p.needs[l] = rung.Rate, selector.NeedOf(&rung, overhead, room)
	}
	layer := p.needs.Highest(min(p.selector.Layer(), v.Cap))
	if layer == media.NoLayer {
		return old.Decision{Layer: media.NoLayer, Why: control.NoCamera, Next: now.Add(tick)}
	}
	d := old.Decision{Layer: layer, Why: control.Starting, Next: now.Add(tick)}
	if v.Gauge.Reported != 0 && p.needs[layer].Wire > 0 {
		p.choose(now, v, &d)
	}
	p.pace(now, v, &d)
	return d
}

func (p *Policy) choose(now units.Instant, v *old.View, d *old.Decision) {
	if p.target = p.Target(now, p.needs[d.Layer].Stay.To); p.selector.Starved() {
		p.target = p.prober.Delivered().Times(selector.Share)
	}
	if p.lag.holds(now) && !p.Congested() && !p.selector.Starved() {
		p.target = max(p.target, p.needs[d.Layer].Stay.To)
	}
	// Parity fills the link on purpose, and gives way by itself. The layer is to blame only if it alone is too much.
	if needs := p.needs[d.Layer].Stay.To; v.Reserved != 0 && p.Congested() && p.rate.loss == 0 && p.rate.served.Times(selector.Share) >= needs {
		p.target = max(p.target, min(needs, p.rate.ceiling.Times(selector.Share)))
	}
	in := selector.Input{
		Target: p.target, Needs: &p.needs, Cap: v.Cap, Spare: v.Spare + v.Backlog, Broken: v.Broken,
		Sending: v.Sending, Missed: v.Missed, Rising: p.Searching(),
	}
	if p.Congested() && p.rate.loss > 0 && v.Gauge.Queue < v.Gauge.Margin() {
		in.Spare = 0 // a link with no queue cannot hold what it is short of
	}
	if v.Late != 0 {
		in.Cap = min(in.Cap, v.Late-1)
	}
	p.takeShare(now, v, &in)
	d.Next = min(d.Next, p.share.Next)
	was := p.selector.Layer()
	d.Layer = p.selector.Select(now, &in, p.random)
	if p.selector.Layer() < was && !p.estimate.Elastic {
		v.Gauge.Tide.Forget() // an overload raises the queue just as TCP does
	}
	d.Urgent = v.Sending > d.Layer && p.Congested()
	const congestionMemory = 10 * time.Second
	if e := &p.estimate; d.Layer == media.Base && now.Sub(p.calm) < congestionMemory { // there is no lower layer to make room for parity
		d.Scarce = e.Limited && !e.Elastic && e.Likely < p.needs[d.Layer].Wire.Times(1.3)
	}
	if now >= p.lag.deafUntil {
		d.Train = p.probe(now, v, &in)
	}
	if d.Train.ID > probe.LastID && (!p.share.Crowded || v.Reserved != 0) { // a ramp is planned for a crowd, and not by what this link has borne
		d.Bearable = max(v.Room-v.Reserved, time.Millisecond) / 2
	}
	d.Why = p.why(now, v, &in)
}

// burstRate returns the rate at which the link serves a keyframe, or zero if that is not known.
func (p *Policy) burstRate() units.Bitrate {
	if e := &p.estimate; e.Limited {
		return max(e.Likely, p.share.Whole/2)
	}
	return p.share.Whole / 2 // the neighbours go on sending
}

// roughness returns how much room to leave beside a layer, for repairs and for catching up.
// On a link that loses packets, batches them or jitters, it need only be sent within 80%.
func roughness(g *path.Gauge) float64 {
	const most, lossy, batched, jittery = 0.045, 0.002, 2 * time.Millisecond, 6 * time.Millisecond
	if g.Loss.Seen() > lossy || g.Held()-g.Noise > batched+3*g.Noise/2 {
		return most
	}
	return most * min(max(float64(g.Noise-jittery)/float64(jittery/3), 0), 1)
}

// probe asks about the edges that could change the layer: its own, and those above.
func (p *Policy) probe(now units.Instant, v *old.View, in *selector.Input) probe.Cluster {
	layer := p.selector.Layer()
	need := &p.needs[layer]
	if p.selector.Starved() {
		return p.prober.Sip(now, need.Wire.Times(1.1))
	}
	var bands [media.MaxLayers]selector.Band
	if p.share.Listening || p.share.Crowded {
		return cmp.Or(p.Probe(now, v.Gauge, need.Wire, v.Spare), p.share.Pad)
	}
	// A download leaves no room to look for, but a layer that all but fills the link can pass for one.
	if e := &p.estimate; layer > p.needs.Highest(media.Base) && !(p.share.Vouched && p.target >= need.Stay.To) && (!e.Elastic || e.High == capacity.Unbounded) {
		bands[0] = need.Stay
	}
	for l := p.selector.Next(now, in); l != media.NoLayer; l = p.selector.Above(now, in, l) {
		bands[l] = p.needs[l].Climb
	}
	spare := v.Spare
	if due := v.KeyframeDue.Sub(now); v.Measuring || p.tight(v, layer) && due > 0 && due < v.Gauge.Lag+time.Second {
		spare = 0 // a probe's queue would spoil the measurement, or make that keyframe late
	}
	p.putOff(now, &bands)
	return cmp.Or(p.Probe(now, v.Gauge, need.Wire, spare, bands[:]...), p.share.Pad)
}

// tight reports whether a layer's keyframe has no time to wait behind a probe.
func (p *Policy) tight(v *old.View, l media.Layer) bool {
	const probed, frozen = 60 * time.Millisecond, 160 * time.Millisecond
	e := &p.estimate
	return e.Limited && e.Likely > 0 && e.Likely.TimeFor(v.Ladder[l].Keyframe)+probed > min(v.KeyframeRoom[l], frozen)
}

// pace keeps the queue at the relay, where a late frame can still be dropped.
// It errs on the fast side, since a capacity read low must not starve a layer.
func (p *Policy) pace(now units.Instant, v *old.View, d *old.Decision) {
	const longKeyframe, wandering = 150 * time.Millisecond, 13 * time.Millisecond
	e, rung := &p.estimate, v.Ladder[max(d.Layer, p.selector.Layer())]
	wire := selector.Wire(rung)
	switch d.Tight, d.Even = e.Limited, e.Limiter == capacity.Shallow; {
	case p.share.Rate != 0 && p.share.Rate < wire.Times(1.5):
		d.Pace, d.Tight, d.Shared = wire.Times(1.5), true, true // the neighbours on the same camera have their keyframes at the same time
	case e.Elastic:
		d.Pace, d.Tight, d.Shared = wire.Times(1.5), true, true // a queue that is nearly full drops bursts
	case e.Limiter == capacity.Shallow:
		d.Pace, d.Tight = wire.Times(1.15), true
	case e.Limiter == capacity.Policer:
		d.Pace = max(e.Likely.Times(0.97), wire.Times(1.05)) // the bucket may be empty
	case p.lag.holds(now) && e.Likely > wire && v.Gauge.Loss.Seen() < 0.005:
		// A backlog that is cleared too fast only moves on to the link, unseen, where no keyframe can jump it.
		d.Pace, d.Tight = e.Likely.Times(1.05), true
	case e.Limited && e.Likely < wire.Times(1.4):
		// A keyframe then lasts long enough for CoDel to drop from the least queue that it makes.
		if d.Pace = max(e.Likely, wire.Times(1.1)); v.Gauge.Loss.Seen() > 0.005 {
			d.Pace, d.Even = wire.Times(1.1), true
		}
	case e.Limited:
		d.Pace = e.Likely.Times(1.05)
	default:
		d.Pace = max(e.Likely, wire.Times(1.5))
	}
	if v.Gauge.Noise > wandering && e.Limiter != capacity.Policer && d.Layer <= media.Base {
		d.Pace, d.Tight = max(d.Pace, 2*wire), false // a radio is as often faster than it was measured
	}
	// A capacity that was read low must not make keyframes late.
	room := max(v.Room*3/4, longKeyframe)
	if sure := v.KeyframeRoom[p.selector.Layer()]; sure > 0 && e.Limiter != capacity.Policer {
		room = min(room, sure)
	}
	d.Pace = max(d.Pace, rung.Keyframe.Over(room))
}

func (p *Policy) why(now units.Instant, v *old.View, in *selector.Input) control.Why {
	layer := p.selector.Layer()
	switch next := p.needs.Above(layer); {
	case p.selector.Starved():
		return control.TooSlow
	case next == media.NoLayer && layer+1 < media.MaxLayers && v.Ladder[layer+1].Rate > 0:
		return control.CameraLink
	case next == media.NoLayer:
		return control.Best
	case next > v.Cap && v.Site.Budgeted && v.Cap == v.Site.Allowed, p.share.Crowded && next > p.share.Layer && next <= v.Cap:
		return control.Shared
	case next > v.Cap:
		return control.Capped
	case p.selector.Next(now, in) == media.NoLayer && p.selector.Failures()[next] > 1:
		return control.Unsteady
	case !p.estimate.Limited:
		return control.Starting
	}
	return control.Link
}

// Describe fills in the estimator's part of a Status.
func (p *Policy) Describe(status *control.Status) {
	const ms = float32(time.Millisecond)
	trend, threshold := p.detector.Trend()
	status.Capacity, status.Target = p.estimate.Likely, p.target
	status.TrendMs, status.ThresholdMs = float32(trend)/ms, float32(threshold)/ms
}
