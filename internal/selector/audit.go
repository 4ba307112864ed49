package selector

import (
	"time"

	"github.com/steadycast/steadycast/internal/bwe/gcc"
	"github.com/steadycast/steadycast/internal/probe"
	"github.com/steadycast/steadycast/internal/units"
)

// doubted is how long a layer that gets through may go without being seen to fit.
// Most other traffic is over by then, and the layer does no harm meanwhile.
const doubted = 14 * time.Second

// inDoubt reports whether the layer has gone that long.
func (s *Selector) inDoubt(now units.Instant) bool { return now.Sub(s.fitted) >= doubted }

// auditDue also brings an audit forward when GCC sees a queue build that the
// brake need not yet act on.
func (s *Selector) auditDue(now units.Instant, v *View) bool {
	g, a := v.Gauge, s.prober.audits
	switch {
	case s.member.Crowded(now):
		return s.link.policed && !s.onlyBids(v) && now >= a.due() // otherwise the beat audits a crowd
	case s.tcp:
		// Any train can overflow TCP's queue, and there is no hurry.
		return s.inDoubt(now) && now >= a.due() && now.Sub(s.crowd.began) >= doubted
	}
	suspect := s.gcc.Usage() == gcc.Overuse && g.Queue > g.Margin() || g.Loss.Overflowing()
	return now >= a.due() || suspect && now.Sub(a.last) >= soonest
}

// beginAudit asks whether the link still has room for the layer being sent.
func (s *Selector) beginAudit(v *View) {
	layer := s.choice(v)
	rung := v.Ladder[layer]
	q := s.link.question(s.link.toStay(rung), Wire(rung))
	if s.besideTCP(v) {
		q = s.shareQuestion(v, layer, Wire(rung), stayShare)
	}
	q.Audit, q.Video = true, Wire(rung)
	s.prober.begin(audit, layer, q)
}

func (s *Selector) audited(now units.Instant, v *View, verdict probe.Verdict) {
	p := &s.prober
	switch {
	case verdict.Answer == probe.Yes:
		if !p.trial.Contested {
			s.member.Audited(now)
		}
		if p.trial.Deep || verdict.Capacity > s.link.capacity && !p.trial.Contested {
			s.measured(verdict)
		}
		if s.fitted = now; p.trial.Contested && v.Gauge.Tide.Turned() {
			s.fitted = now.Add(shareLasts)
		}
		every := auditEvery
		if p.trial.Deep {
			every = climbEvery // it takes a bucketful of padding, but one train decides
		}
		p.audits.postpone(now, soonest, every, s.random.Float64())
	case verdict.Answer == probe.Unclear && p.trial.Contested:
		p.audits = schedule{now, auditEvery}
	case verdict.Answer == probe.Unclear:
		p.audits = schedule{now, soonest}
	case p.lagged(now) && verdict.Capacity >= needs(v.Ladder[p.layer], 0):
		p.audits = schedule{now, auditEvery / 2} // the layer is still allowed, and the relay may have cost the train its margin
	case !s.inDoubt(now) && !verdict.Policed && v.Broken < s.fitted:
		p.audits, p.climbs = schedule{s.fitted.Add(doubted - soonest), 0}, schedule{} // a climb will tell how wide the link is
	default:
		s.measured(verdict)
		s.giveUp(now, v)
	}
}

// giveUp steps down to what the link was last measured to carry.
func (s *Selector) giveUp(now units.Instant, v *View) {
	s.stepDown(now, v, Fitting(&v.Ladder, s.choice(v), s.link.capacity.Times(gcc.Beta)))
}
