// Package selector chooses a viewer's layer, and keeps it there.
//
// A layer is taken only after padding has proved room for it, and is audited
// the same way while it is sent, because a link can cross the 85% line without
// a packet being delayed. GCC and the brake answer what cannot wait for a probe.
package selector

import (
	"cmp"
	"math/rand/v2"
	"time"

	"github.com/steadycast/steadycast/internal/control"
	"github.com/steadycast/steadycast/internal/gcc"
	"github.com/steadycast/steadycast/internal/media"
	"github.com/steadycast/steadycast/internal/path"
	"github.com/steadycast/steadycast/internal/probe"
	"github.com/steadycast/steadycast/internal/units"
	"github.com/steadycast/steadycast/internal/uplink"
)

const (
	// tick is the longest between decisions when no reports come.
	tick = 100 * time.Millisecond
	// reprieveEvery keeps a link that falters again and again from being forgiven.
	reprieveEvery = 3 * time.Second
	// longestKeyframe keeps the wait for one well short of a freeze.
	longestKeyframe = 95 * time.Millisecond
	// catchUp is how long after a hold-up at the relay a crowd is paced faster, to
	// clear the backlog and to leave less for the next hold-up to catch.
	catchUp   = 2 * time.Second
	leastRate = 100 * units.Kbps
	// stale is how long a proof outlasts the sending of its layer.
	stale = 10 * time.Second
)

// Selector is the Policy that ships.
type Selector struct {
	random  *rand.Rand
	gcc     gcc.Estimator
	trend   gcc.Trendline // its filter, kept here to be fetched with the rest
	contest contest
	sending units.Bitrate // as of the last decision
	brake   brake
	memory  memory
	prober  prober
	member  uplink.Member
	starved starvation
	ids     probe.IDs

	proved media.Layer // the highest that the link has room for, beside others
	// alone is the highest that it had room for when probed alone, at aloneAt.
	// The beat decides whether that room is this viewer's to take.
	alone     media.Layer
	aloneAt   units.Instant
	nextElbow units.Instant // when a failed probe may next be taken for neighbours
	joined    units.Instant
	began     units.Instant
	presumed  bool          // alone was not probed for
	spared    units.Instant // the brake is overruled until then
	inUse     units.Instant // when that layer was last the choice
	crowded   bool          // as of the last decision
	fellTo    units.Bitrate // what the link still served when a layer last had to go
	carried   units.Bitrate // the most that a probe has got through
	urgent    bool
	resumed   bool // from a proof that may have been for another camera
	link      link
	before    *standing // what a step down that is under way would give up
	reprieved units.Instant
}

type standing struct {
	proved media.Layer
	link   link
	memory memory
}

// New returns a Selector that starts on the base layer.
func New(random *rand.Rand) Policy {
	s := &Selector{random: random}
	s.gcc = *gcc.New(&s.trend, 400*units.Kbps)
	return s
}

// Report implements Policy.
func (s *Selector) Report(now units.Instant, samples []path.Sample, g *path.Gauge) {
	s.prober.take(now, samples, g)
	s.member.Take(now, samples, g)
	s.contest.take(now, samples, g, max(s.sending, s.fellTo, leastRate))
	s.link.take(samples, g)
	s.starved.take(now, samples, g)
	for i := range samples {
		switch sample := &samples[i]; {
		case sample.Doubtful || sample.Train != 0: // a probe overuses on purpose
		case sample.Lost:
			s.gcc.Lost()
		default:
			s.gcc.Arrived(sample.At, sample.Arrived)
		}
	}
	s.gcc.Update(now, g.Received(), g.RTT)
}

// Decide implements Policy.
func (s *Selector) Decide(now units.Instant, v *View) Decision {
	if s.choice(v) == media.NoLayer {
		return Decision{Layer: media.NoLayer, Why: control.NoCamera, Next: now.Add(tick)}
	}
	s.joined, s.began = cmp.Or(s.joined, now), cmp.Or(s.began, now)
	next := now.Add(tick)
	if v.Gauge.Reported != 0 && v.Ladder[s.choice(v)].Rate > 0 {
		if s.resumed {
			s.fitToCamera(v)
		}
		if s.starved.on {
			s.starved.advance(now, Wire(v.Ladder[s.choice(v)]), v.Gauge, &s.ids)
		} else {
			s.checkBrake(now, v)
			s.probe(now, v)
			next = min(next, s.keepBeat(now, v))
		}
	}
	layer := s.choice(v)
	if layer >= s.proved {
		s.inUse = now
	} else if now.Sub(s.inUse) > stale {
		s.proved = layer
	}
	s.memory.hold(now, layer)
	if s.crowded, s.sending = s.member.Crowded(now), Wire(v.Ladder[layer]); s.crowded {
		s.sending = max(s.sending, s.link.capacity)
	}
	s.urgent = s.urgent && v.Sending > layer

	d := Decision{
		Layer: layer, Urgent: s.urgent, Why: s.why(now, v, layer), Next: next,
		Pace: s.link.pace(v.Ladder[layer]), Tight: s.link.saturated, Train: s.order(),
	}
	if s.contest.on {
		d.Pace, d.Tight = Wire(v.Ladder[layer]).Times(1.5), true // a queue that is nearly full drops bursts
	}
	if rung := v.Ladder[layer]; s.member.Crowded(now) {
		// One keyframe goes to many behind the same queue, at the same moment.
		d.Pace, d.Tight = max(needs(rung, 1), rung.Keyframe.Over(longestKeyframe)), true
		if now.Sub(s.prober.quiet) < catchUp {
			d.Pace = d.Pace.Times(2)
		}
	}
	if s.starved.on {
		d.Layer, d.Train = media.NoLayer, s.starved.train.Order
	}
	return d
}

// Interrupt implements Policy.
func (s *Selector) Interrupt(now units.Instant) {
	s.prober.interrupt(now)
	s.member.Interrupt(now)
}

func (s *Selector) order() probe.Order {
	return cmp.Or(s.prober.order(), s.member.Order())
}

// Describe implements Policy.
func (s *Selector) Describe(status *control.Status) {
	status.Capacity = s.link.capacity
	DescribeGCC(status, &s.gcc)
}

// DescribeGCC fills in what an estimator knows of a Status.
func DescribeGCC(status *control.Status, e *gcc.Estimator) {
	trend, threshold := e.Trend()
	status.Target = e.Target()
	status.TrendMs = float32(trend) / float32(time.Millisecond)
	status.ThresholdMs = float32(threshold) / float32(time.Millisecond)
}

// choice returns the layer to send: the best of those proved, wanted and live.
func (s *Selector) choice(v *View) media.Layer { return Highest(&v.Ladder, min(s.proved, v.Cap)) }

func (s *Selector) checkBrake(now units.Instant, v *View) {
	layer := s.choice(v)
	if v.Gauge.Busy.For > brief && s.order().ID == 0 && !s.contest.on {
		s.memory.trouble = now
	}
	// The feed restarts lower after a layer that broke at once, which must count against it.
	if v.Sending != media.NoLayer && v.Sending < layer && !s.brake.keepsBreaking(v) || s.reprieve(now, v) {
		return
	}
	if layer == media.Base && v.Broken > s.memory.trouble && v.Gauge.Queue > v.Gauge.Usual()+brief {
		s.memory.fail(now, layer+1, s.random) // a link whose queue breaks the base layer is no place to probe
	}
	rate, hit := s.brake.check(now, v, v.Ladder[layer], &s.gcc)
	if layer == media.Base {
		s.jostled(now, v, hit)
	}
	if !hit {
		return
	}
	if s.crowded && v.Gauge.Loss.Overflowing() && v.Gauge.Standing+v.Gauge.Queue < v.Gauge.Margin() {
		s.link.policed = true // a bid won this layer, and its train was too short to tell
	}
	if layer > media.Base && s.spare(now, v, float64(rate)/float64(Wire(v.Ladder[layer]))) {
		return
	}
	if s.before == nil {
		s.before = &standing{s.proved, s.link, s.memory}
	}
	s.link.capacity, s.link.saturated = rate, true
	if layer == Highest(&v.Ladder, media.Base) {
		s.memory.trouble = now
		s.starved.fellShort(now, rate < Wire(v.Ladder[layer]).Times(0.8))
		s.brake.release(now, v)
		s.prober.restart(now)
		return
	}
	s.stepDown(now, v, Fitting(&v.Ladder, layer, rate.Times(gcc.Beta)))
	s.urgent, s.carried, s.fellTo = true, min(s.carried, rate), rate
}

// reprieve takes back a step down whose keyframe has not yet been sent, if the
// link has come back. A radio link falters for a moment, and the speed at which
// it then empties its queue is as good as a probe.
func (s *Selector) reprieve(now units.Instant, v *View) bool {
	if s.before == nil || v.Sending == s.choice(v) {
		s.before = nil
		return false
	}
	if layer := Highest(&v.Ladder, s.before.proved); v.Gauge.Busy.Rate() < max(needs(v.Ladder[layer], 1), s.keyframeNeeds(v, layer)) ||
		v.Gauge.Loss.Overflowing() || s.crowded || s.contest.on || now.Sub(s.reprieved) < reprieveEvery {
		return false
	}
	s.reprieved = now
	trouble := s.memory.trouble
	s.proved, s.link, s.memory, s.before = s.before.proved, s.before.link, s.before.memory, nil
	s.memory.trouble = trouble
	return true
}

func (s *Selector) stepDown(now units.Instant, v *View, to media.Layer) {
	s.memory.fail(now, to+1, s.random)
	s.proved, s.alone, s.began = to, to, now
	s.brake.release(now, v)
	s.member.Cancel()
	s.prober.restart(now)
	if s.member.Crowded(now) {
		s.prober.climbs.gap += time.Duration(s.random.Float64() * float64(auditEvery/2))
	}
	s.gcc.Reset(s.link.capacity.Times(gcc.Beta))
}

func (s *Selector) why(now units.Instant, v *View, layer media.Layer) control.Why {
	next := Above(&v.Ladder, layer)
	switch {
	case s.starved.on:
		return control.TooSlow
	case next == media.NoLayer && layer+1 < media.MaxLayers && v.Ladder[layer+1].Rate > 0:
		return control.CameraLink
	case next == media.NoLayer:
		return control.Best
	case next > v.Cap:
		return control.Capped
	case s.memory.failures[next] > 1 && now < s.memory.allows(next):
		return control.Unsteady
	case s.alone > layer && s.member.Crowded(now):
		return control.Shared
	case s.alone > layer || !s.link.saturated:
		return control.Starting
	}
	return control.Link
}
