package selector

import (
	"math"
	"time"

	"github.com/steadycast/steadycast/internal/bwe/gcc"
	"github.com/steadycast/steadycast/internal/bwe/path"
	"github.com/steadycast/steadycast/internal/media"
	"github.com/steadycast/steadycast/internal/units"
)

const (
	// When so many keyframes in a row have come from the camera too old for this link,
	// only a smaller one will bring the picture back.
	maxMissed = 2
	// reprieveEvery keeps a link that falters again and again from being forgiven.
	reprieveEvery = 3 * time.Second
	// inherited is how long after a step down a queue may still be the old layer's.
	inherited = 3 * time.Second
)

// standing is what a step down gives up.
type standing struct {
	proved media.Layer
	link   link
	memory memory
}

// checkBrake steps down if the layer being sent cannot wait for an audit.
func (s *Selector) checkBrake(now units.Instant, v *View) {
	layer := s.choice(v)
	s.followSwitch(now, v)
	if s.relapses.again(now, v.Sending, layer) {
		s.stepDown(now, v, Highest(&v.Ladder, layer-1))
		return
	}
	// Even one relapse counts among the layer's breaks.
	if v.Sending != media.NoLayer && v.Sending < layer && !s.brake.keepsBreaking(v, s.patience(v)) || s.reprieve(now, v) {
		return
	}
	rate, hit := s.brake.check(now, v, v.Ladder[layer], &s.gcc, s.patience(v))
	if !hit && layer > media.Base && (s.chokes(now, v) || s.overreaches(now, v) || v.Missed >= maxMissed) {
		rate, hit = Wire(v.Ladder[layer]), true
	}
	if !hit && layer > media.Base && s.undrained(now, v) {
		rate, hit, s.reprieved = Wire(v.Ladder[layer]), true, now // that queue's draining will prove nothing
	}
	if !hit && s.outgrown(v) {
		rate, hit = s.link.limit(), true
	}
	s.takeTrouble(now, v, hit)
	switch {
	case !hit:
	case s.byChance(v, rate):
		s.brake.release(now, v)
	case !s.crowdOverrules(now, v, rate):
		s.fallBack(now, v, rate)
	}
}

// outgrown reports whether the layer has just grown past where the link is known to
// end. It was proved while the scene was still, and there is no need to see it fail.
func (s *Selector) outgrown(v *View) bool {
	layer := s.choice(v)
	rung := v.Ladder[layer]
	return layer > media.Base && v.Sending == layer && Wire(rung) > s.sending.Times(media.Risen) && s.link.saturated && s.link.capacity < rung.Rate
}

// byChance reports whether it is random loss that keeps breaking the base layer.
// To take that for the link's limit would leave no room for the parity that cures it.
func (s *Selector) byChance(v *View, rate units.Bitrate) bool {
	g, layer := v.Gauge, s.choice(v)
	return layer == media.Base && rate == Wire(v.Ladder[layer]) && !s.link.policed && !g.Loss.Overflowing() && g.Standing < g.Margin()
}

// followSwitch keeps what was seen of one layer from being held against the next.
func (s *Selector) followSwitch(now units.Instant, v *View) {
	g := v.Gauge
	// Behind a queue that others keep up, we are served just as fast as we send.
	if served := float64(g.Busy.Rate()) / float64(s.sending); g.Busy.For > brief && s.order().ID == 0 && !s.tcp && math.Abs(served-1) > 0.2 {
		s.memory.trouble = now
	}
	if v.Sending > s.sent && s.sent != media.NoLayer {
		g.Busy = path.Busy{}
	}
	if s.sent = v.Sending; v.Sending > s.choice(v) {
		g.Loss.Forget(now)
	}
}

// takeTrouble learns from a picture that has broken, or a brake that has been hit,
// where a lower layer is not the answer.
func (s *Selector) takeTrouble(now units.Instant, v *View, hit bool) {
	switch g, layer := v.Gauge, s.choice(v); {
	case layer == media.Base && now.Sub(s.crowd.began) <= inherited && !s.crowd.known && s.crowd.seasoned(now):
		s.crowd.broken = v.Broken
	case layer == media.Base:
		if v.Broken > s.memory.trouble && g.Queue > g.Usual()+brief {
			s.memory.fail(now, layer+1, s.random) // a link whose queue breaks the base layer is no place to probe
		}
		s.jostled(now, v, hit)
	case s.tcp:
		s.jostled(now, v, hit)
	}
}

// crowdOverrules takes a brake that has been hit, and reports whether it is for neighbours to step down.
func (s *Selector) crowdOverrules(now units.Instant, v *View, rate units.Bitrate) bool {
	g, layer := v.Gauge, s.choice(v)
	if s.crowd.known && g.Loss.Overflowing() && g.Standing+g.Queue < g.Margin() {
		s.link.policed = true // a bid won this layer, and its train was too short to tell
	}
	if layer == media.Base {
		return false
	}
	if s.spare(now, v, float64(rate)/float64(Wire(v.Ladder[layer]))) {
		return true
	}
	if s.prober.trial.Contested && s.member.JustClimbed(now) {
		s.member.Suspect(now) // TCP would have given way
	}
	return false
}

// fallBack moves to what a link that serves rate can carry, which may be nothing.
func (s *Selector) fallBack(now units.Instant, v *View, rate units.Bitrate) {
	layer := s.choice(v)
	if s.before == nil {
		s.before = &standing{s.proved, s.link, s.memory}
	}
	s.link.capacity, s.link.saturated = rate, true
	if layer > Highest(&v.Ladder, media.Base) {
		s.stepDown(now, v, Fitting(&v.Ladder, layer, rate.Times(gcc.Beta)))
		s.urgent, s.crowd.carried, s.fellTo, s.fellAt = true, min(s.crowd.carried, rate), rate, v.Gauge.Queue
		return
	}
	s.memory.trouble = now
	s.starved.fellShort(now, rate < Wire(v.Ladder[layer]).Times(0.8))
	if s.crowd.known && now.Sub(v.Broken) < brief && v.Gauge.Standing > v.Gauge.Margin() {
		// The keyframes of those who have no picture can keep a thin link full for good.
		s.starved.stepAside(now.Add(time.Duration(s.random.Float64() * float64(lasting))))
	}
	s.brake.release(now, v)
	s.prober.restart(now)
}

// chokes reports whether the picture has just broken in a queue that the layer
// may well be keeping up by itself. A link that is short by a hair shows no more
// than that, and never empties for an audit.
func (s *Selector) chokes(now units.Instant, v *View) bool {
	g := v.Gauge
	return now.Sub(v.Broken) < brief && v.Broken > s.crowd.began.Add(inherited) && g.Standing > g.Margin()+brief/2 && g.Queue > brief &&
		!g.Tide.Turned() && !s.wide(v) && !s.crowd.known
}

// undrained reports whether a step down has left a queue that makes frames late, and
// that has not begun to fall. Steady traffic in the same queue gives way to a fast
// sender, so the link was read too high, and the new layer all but fills it.
func (s *Selector) undrained(now units.Instant, v *View) bool {
	g, since := v.Gauge, now.Sub(s.crowd.began)
	return s.fellTo != 0 && since < inherited && since > g.Lag+g.Queue+reaction && g.Queue > s.fellAt+g.Noise &&
		v.Spare < reaction && !s.tcp && !s.crowd.known
}

// wide reports whether the link was last found to carry the layer twice over.
func (s *Selector) wide(v *View) bool { return s.link.capacity > Wire(v.Ladder[s.choice(v)]).Times(2) }

// patience returns how long the link may fall short of the layer.
func (s *Selector) patience(v *View) time.Duration {
	switch {
	case s.tcp && (v.Gauge.Tide.Turned() || s.wide(v)):
		return sawtooth
	case s.wide(v) && !s.crowd.known:
		return slowStart
	}
	return lasting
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
		v.Gauge.Loss.Overflowing() || s.crowd.known || s.tcp || now.Sub(s.reprieved) < reprieveEvery {
		return false
	}
	s.reprieved = now
	trouble := s.memory.trouble
	s.proved, s.link, s.memory, s.before = s.before.proved, s.before.link, s.before.memory, nil
	s.memory.trouble = trouble
	return true
}

// stepDown gives up the layers above to, and remembers that they failed.
func (s *Selector) stepDown(now units.Instant, v *View, to media.Layer) {
	s.memory.fail(now, to+1, s.random)
	s.proved, s.alone.layer, s.crowd.began, s.fitted = to, to, now, 0
	s.brake.release(now, v)
	s.member.Cancel()
	if !v.Gauge.Tide.Turned() {
		v.Gauge.Tide.Forget()
	}
	s.prober.restart(now)
	if s.member.Crowded(now) {
		s.prober.climbs.gap += time.Duration(s.random.Float64() * float64(auditEvery/2))
	}
	s.gcc.Reset(s.link.capacity.Times(gcc.Beta))
}
