package selector

import (
	"time"

	"github.com/steadycast/steadycast/internal/media"
	"github.com/steadycast/steadycast/internal/probe"
	"github.com/steadycast/steadycast/internal/units"
)

// The beat finds most crowds by itself. These are the two that it cannot, since
// a viewer on the base layer never gets as far as a bid.

// elbowEvery bounds the padding spent on asking, if the other traffic is not video.
const elbowEvery = 5 * time.Minute

// elbowed takes it for a crowd, now and then, when the base layer's next is refused
// though a faster train got that much through. Such a train elbows other traffic
// aside. If that is content neighbours on the top layer, they must be asked for room.
func (s *Selector) elbowed(now units.Instant, v *View, verdict probe.Verdict) {
	trial := &s.prober.trial
	if verdict.Answer == probe.No && !verdict.Policed && !trial.Contested && s.choice(v) == media.Base && s.prober.passed == media.Base &&
		s.crowd.carried > max(trial.Rate, verdict.Capacity.Times(1.2)) && v.Gauge.Noise < smooth && now >= s.crowd.nextElbow {
		s.member.Rejoin(now)
		s.crowd.nextElbow = now.Add(elbowEvery)
	}
}

// jostled takes it for a crowd when a link that has carried far more is a little
// too full for the base layer. Newcomers who all probe alone do that to a thin
// link, and leave no slot clear enough to find each other in.
func (s *Selector) jostled(now units.Instant, v *View, braked bool) {
	g, wire := v.Gauge, Wire(v.Ladder[media.Base])
	hurt := braked || g.Loss.Recent() > heavyLoss && g.Loss.Overflowing()
	if hurt && now.Sub(s.crowd.joined) < 3*newcomer && g.Noise < smooth && s.crowd.carried > wire.Times(1.8) && g.Received() > wire.Times(0.7) {
		s.member.Rejoin(now)
	}
}
