package selector

import (
	"time"

	"github.com/steadycast/steadycast/internal/media"
	"github.com/steadycast/steadycast/internal/probe"
	"github.com/steadycast/steadycast/internal/units"
)

// The beat finds most crowds by itself. These are the ones that it cannot, since
// the viewer never gets as far as a bid, or wins it.

// elbowEvery bounds the padding spent on asking, if the other traffic is not video.
const elbowEvery = 5 * time.Minute

// elbowed takes it for a crowd, now and then, when the base layer's next is refused
// on a link that may be wide and nearly full. If that is content neighbours on the
// top layer, they must be asked for room. On such a link a faster train elbows
// other traffic aside and gets more through, and any train misses only narrowly.
func (s *Selector) elbowed(now units.Instant, v *View, verdict probe.Verdict) {
	trial, noise := &s.prober.trial, v.Gauge.Noise
	if verdict.Answer != probe.No || verdict.Policed || trial.Contested || max(s.choice(v), s.prober.passed) > media.Base || now < s.crowd.nextElbow {
		return
	}
	more := s.crowd.carried > max(trial.Rate, verdict.Capacity.Times(1.2))
	narrowly := verdict.Capacity > trial.Rate.Times(0.7) && verdict.Capacity < trial.Rate.Times(0.95) && verdict.Scatter > time.Millisecond
	if more && noise < smooth || narrowly && noise < smooth/2 && now.Sub(s.crowd.joined) < 2*newcomer {
		s.member.Suspect(now)
		s.crowd.nextElbow = now.Add(elbowEvery)
	}
}

// jostled takes it for a crowd when a link that has carried far more is a little
// too full for the layer. Newcomers who all probe alone do that to a thin link,
// and leave no slot clear enough to find each other in.
func (s *Selector) jostled(now units.Instant, v *View, braked bool) {
	g, layer := v.Gauge, s.choice(v)
	wire, broke, queued, lossy := Wire(v.Ladder[layer]), v.Broken > s.crowd.broken, g.Queue > g.Margin(), g.Loss.Recent() > heavyLoss
	s.crowd.broken = v.Broken
	if broke && layer == media.Base && (g.Loss.Overflowing() || s.crowd.known || queued && (lossy || !s.tcp)) {
		s.memory.fail(now, layer+1, s.random) // whoever the others are, probes would make it worse
	}
	hurt := braked || lossy && (g.Loss.Overflowing() || broke && queued)
	if !hurt || s.tcp && s.crowd.seasoned(now) || g.Noise >= smooth || s.crowd.carried <= wire.Times(1.8) && !s.tcp || g.Received() <= wire.Times(0.7) {
		return
	}
	// TCP does as much when it starts, but not again and again.
	switch since := now.Sub(s.crowd.jostled); {
	case since > newcomer:
		s.member.Suspect(now)
	case since > 2*time.Second:
		s.member.Rejoin(now)
	default:
		return
	}
	s.crowd.jostled = now
}

// dwarfed takes it for a crowd when TCP fills a link that is many top layers wide.
// Each viewer could take any layer and still have less than half. All of them could not.
func (s *Selector) dwarfed(now units.Instant, v *View, verdict probe.Verdict) {
	const wide, least = 5, 0.005
	if verdict.Share == 0 {
		return
	}
	s.crowd.slope = max(verdict.Share, least)
	if top := Wire(v.Ladder[Highest(&v.Ladder, media.MaxLayers-1)]); Wire(v.Ladder[s.prober.layer]) > top.Times(wide*s.crowd.slope) && !s.crowd.seasoned(now) {
		s.member.Rejoin(now)
	}
}

// outdrawn takes a policer for the crowd's, when it gives a quarter less than it did.
// One's own does not. What neighbours leave of theirs is never enough, unless they are asked.
func (s *Selector) outdrawn(verdict probe.Verdict) {
	if s.crowd.known && s.link.policed && verdict.Policed && verdict.Capacity < s.link.limit().Times(0.75) {
		s.member.Spilt()
	}
}
