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

	"github.com/steadycast/steadycast/internal/bwe/gcc"
	"github.com/steadycast/steadycast/internal/bwe/path"
	"github.com/steadycast/steadycast/internal/control"
	"github.com/steadycast/steadycast/internal/media"
	"github.com/steadycast/steadycast/internal/prefetch"
	"github.com/steadycast/steadycast/internal/probe"
	"github.com/steadycast/steadycast/internal/units"
	"github.com/steadycast/steadycast/internal/uplink"
)

const (
	// tick is the longest between decisions when no reports come.
	tick = 100 * time.Millisecond
	// leastRate stands in for a layer that is not yet measured.
	leastRate = 100 * units.Kbps
	// stale is how long a proof outlasts the sending of its layer.
	stale = 10 * time.Second
)

// Selector is the Policy that ships.
type Selector struct {
	random *rand.Rand

	// What is known of the link.
	gcc    gcc.Estimator
	trend  gcc.Trendline // its filter, kept here to be fetched with the rest
	link   link
	hush   hush
	tcp    bool // shares its queue
	crowd  crowd
	memory memory

	// The layer.
	proved  media.Layer   // the highest that the link has room for, beside others
	alone   claim         // and the highest when probed alone
	fitted  units.Instant // when proved was last seen to fit
	inUse   units.Instant // when proved was last the choice
	sending units.Bitrate // as of the last decision
	resumed bool          // from a proof that may have been for another camera

	// Stepping down.
	brake     brake
	relapses  relapses
	sent      media.Layer // as of the last check
	urgent    bool
	before    *standing // what a step down that is under way would give up
	reprieved units.Instant
	fellTo    units.Bitrate // what the link still served when a layer last had to go
	fellAt    time.Duration // and its queue then

	// What asks the link for more. Each of the last three holds a train.
	unfinished unfinished // at the last relay
	ids        probe.IDs
	prober     prober
	member     uplink.Member
	starved    starvation
}

// New returns a Selector that starts on the base layer.
func New(random *rand.Rand) Policy {
	return new(Selector).Start(random)
}

// Start is New for a Selector that lies within something else, and will not be moved.
func (s *Selector) Start(random *rand.Rand) Policy {
	s.random, s.gcc = random, *gcc.New(&s.trend, 400*units.Kbps)
	return s
}

// Prefetch fetches what a report and a decision read while no train runs.
func (s *Selector) Prefetch() {
	prefetch.Until(s, &s.prober.trial)
	s.prober.trial.Prefetch()
	s.member.Prefetch()
	prefetch.Of(&s.starved.on)
}

// Report implements Policy.
func (s *Selector) Report(now units.Instant, samples []path.Sample, g *path.Gauge) {
	s.prober.take(now, samples, g)
	s.member.Take(now, samples, g)
	s.hush.take(now, samples, g, max(s.sending, s.fellTo, leastRate))
	s.link.take(samples, g)
	s.followTide(now, g)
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
	s.crowd.joined, s.crowd.began = cmp.Or(s.crowd.joined, now), cmp.Or(s.crowd.began, now)
	if v.Site.Shared {
		s.member.Belong(now)
		s.crowd.known = true
	}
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
	s.crowd.sure = s.member.Sure(now)
	if s.crowd.known, s.sending = s.member.Crowded(now), Wire(v.Ladder[layer]); s.crowd.known {
		s.sending = max(s.sending, s.link.capacity)
	}
	s.urgent = s.urgent && v.Sending > layer

	d := Decision{
		Layer: layer, Urgent: s.urgent, Why: s.why(now, v, layer), Train: s.order(), Next: next,
		Scarce: s.scarce(now), Witness: s.member.Witness(now),
	}
	s.pace(now, v, &d)
	if s.starved.on {
		d.Layer, d.Train = media.NoLayer, s.starved.train.Order
	}
	return d
}

// Stalled implements Policy.
func (s *Selector) Stalled(from, until units.Instant) { s.Interrupt(from, until) }

// Interrupt implements Policy.
func (s *Selector) Interrupt(from, until units.Instant) {
	s.prober.interrupt(from, until)
	s.member.Interrupt(until)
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

func (s *Selector) why(now units.Instant, v *View, layer media.Layer) control.Why {
	next := Above(&v.Ladder, layer)
	switch {
	case s.starved.on:
		return control.TooSlow
	case next == media.NoLayer && layer+1 < media.MaxLayers && v.Ladder[layer+1].Rate > 0:
		return control.CameraLink
	case next == media.NoLayer:
		return control.Best
	case next > v.Cap && v.Site.Budgeted && v.Cap == v.Site.Allowed:
		return control.Shared
	case next > v.Cap:
		return control.Capped
	case s.memory.failures[next] > 1 && now < s.memory.allows(next):
		return control.Unsteady
	case s.alone.layer > layer && s.member.Crowded(now):
		return control.Shared
	case s.alone.layer > layer || !s.link.saturated:
		return control.Starting
	}
	return control.Link
}
