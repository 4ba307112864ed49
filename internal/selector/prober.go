package selector

import (
	"time"

	"github.com/steadycast/steadycast/internal/gcc"
	"github.com/steadycast/steadycast/internal/media"
	"github.com/steadycast/steadycast/internal/path"
	"github.com/steadycast/steadycast/internal/probe"
	"github.com/steadycast/steadycast/internal/units"
)

const (
	// A question is asked again after soonest at first, and then ever more
	// rarely. The limits leave time to act on any change within 30 s.
	soonest                = 2 * time.Second
	auditEvery, climbEvery = 14 * time.Second, 16 * time.Second
	// doubted is how long a layer that gets through may go without being seen to
	// fit. Most other traffic is over by then.
	doubted = 14 * time.Second
	// settle is how long after a hold-up at the relay no train starts.
	settle = 100 * time.Millisecond
	// contestedShare is how much of a link to take when something else keeps its
	// queue full: half, as against one TCP flow.
	contestedShare = 0.5
)

// purpose is why a trial is being run.
type purpose uint8

const (
	idle  purpose = iota
	climb         // is there room for the next layer?
	audit         // is there still room for this one?
)

// prober holds the trial in progress, and when the next ones are due.
type prober struct {
	purpose purpose
	layer   media.Layer // that the trial is about
	trial   probe.Trial
	quiet   units.Instant // no train starts before this
	// passed is the highest layer proved by a climb that is still going on.
	// Taking each in turn would be a change and a keyframe for nothing.
	passed         media.Layer
	climbs, audits schedule
	shallow        bool // the trial has put off looking for a policer
}

// schedule is when a question is next due, with a gap that grows.
type schedule struct {
	last units.Instant
	gap  time.Duration
}

func (s schedule) due() units.Instant { return s.last.Add(s.gap) }

// postpone puts the question off; spread is random, from 0 to 1.
func (s *schedule) postpone(now units.Instant, least, most time.Duration, spread float64) {
	s.last, s.gap = now, time.Duration(float64(min(max(s.gap*7/4, least), most))*(1-0.15*spread))
}

func (p *prober) take(now units.Instant, samples []path.Sample, g *path.Gauge) {
	if p.purpose != idle {
		p.trial.Take(now, samples, g)
	}
}

func (p *prober) order() probe.Order {
	if p.purpose == idle {
		return probe.Order{}
	}
	return p.trial.Order()
}

func (p *prober) interrupt(now units.Instant) {
	p.trial.Interrupt(now)
	p.quiet = now.Add(settle)
}

// restart drops the trial and the schedules: the link has changed.
func (p *prober) restart(now units.Instant) {
	*p = prober{climbs: schedule{now, soonest}, audits: schedule{now, soonest}}
}

// probe begins whichever trial is due, and acts on one that has ended.
func (s *Selector) probe(now units.Instant, v *View) {
	p := &s.prober
	if p.purpose != idle && (p.trial.Contested != s.againstTCP() || s.onlyBids(v)) {
		p.purpose = idle // it was asking the wrong question
	}
	for {
		if p.purpose == idle && !s.begin(now, v) {
			return
		}
		verdict := p.trial.Advance(now, s.conditions(now, v), s.random, &s.ids)
		s.crowd.carried = max(s.crowd.carried, verdict.Capacity)
		if verdict.Answer == probe.Pending {
			return
		}
		ended := p.purpose
		p.purpose = idle
		switch ended {
		case climb:
			s.elbowed(now, v, verdict)
			s.climbed(now, v, verdict)
		case audit:
			s.audited(now, v, verdict)
		}
	}
}

func (s *Selector) begin(now units.Instant, v *View) bool {
	p, layer := &s.prober, s.choice(v)
	wire, next := Wire(v.Ladder[layer]), Above(&v.Ladder, max(layer, s.alone.layer))
	switch {
	case v.Sending != layer || s.member.Busy():
		return false
	case layer > Highest(&v.Ladder, media.Base) && s.auditDue(now, v):
		s.ask(v, audit, layer, wire)
	case s.alone.layer > layer && !s.crowd.known: // first take what is proved
		return false
	case next == media.NoLayer || next > v.Cap || now < s.memory.allows(next):
		return false
	case s.onlyBids(v):
		// A bid finds out the same, and neighbours do not take it for an overload.
		s.alone = claim{layer: next, at: now, presumed: true}
		p.climbs = schedule{now, time.Duration(s.random.Float64() * float64(climbEvery))} // should the crowd seem gone to all at once
		return false
	case now < p.climbs.due():
		return false
	default:
		s.ask(v, climb, next, wire.Times(1.05))
	}
	return true
}

// auditDue also brings an audit forward when GCC sees a queue build that the
// brake need not yet act on.
func (s *Selector) auditDue(now units.Instant, v *View) bool {
	g, a := v.Gauge, s.prober.audits
	if s.member.Crowded(now) {
		// The beat audits a crowd, though its trains are too short for a policer.
		return s.link.policed && now >= a.due()
	}
	if s.tcp {
		return now.Sub(s.fitted) >= doubted && now >= a.due() && now.Sub(s.crowd.began) >= doubted
	}
	suspect := s.gcc.Usage() == gcc.Overuse && g.Queue > g.Margin() || g.Loss.Overflowing()
	return now >= a.due() || suspect && now.Sub(a.last) >= soonest
}

// ask begins a trial of layer, on a link known to carry floor.
func (s *Selector) ask(v *View, why purpose, layer media.Layer, floor units.Bitrate) {
	rung, sending := v.Ladder[layer], Wire(v.Ladder[s.choice(v)])
	q := probe.Question{Rate: max(s.link.toClimb(rung), s.keyframeNeeds(v, layer)), Floor: floor, Limit: s.link.limit(), Deep: s.link.policed || layer > s.link.searched}
	// Twice the rate is too much to try on a link that lately could not carry it once.
	// Far below that, scouts go on toward twice the rate, which is what gets them past a shaper's burst.
	if s.prober.shallow = q.Deep && !s.link.policed && s.link.saturated && s.link.capacity < q.Rate && s.link.capacity > q.Rate/2; s.prober.shallow {
		q.Deep = false
	}
	limit := contestedShare - 0.02
	if why == audit {
		q.Rate, q.Audit, q.Deep = s.link.toStay(rung), true, s.link.policed
		limit = contestedShare + 0.1
	}
	if s.againstTCP() {
		// The link is full, so all that a train adds goes into the queue, and the
		// slope is that addition over the link's whole rate.
		q.Rate, q.Deep, q.Contested, q.Tolerance = sending+Wire(rung), false, true, limit
	}
	s.prober.purpose, s.prober.layer, s.prober.trial = why, layer, probe.NewTrial(q)
}

func (s *Selector) againstTCP() bool { return s.tcp && !s.crowd.known }

func (s *Selector) conditions(now units.Instant, v *View) probe.Conditions {
	g := v.Gauge
	rung := v.Ladder[s.choice(v)]
	// A keyframe may come at any time, and must still be on time behind the probe.
	slack := v.Spare - max(s.link.capacity, s.prober.trial.Capacity(), Wire(rung)).TimeFor(rung.Keyframe)
	c := probe.Conditions{
		Gauge:  g,
		Quota:  v.Trains,
		Budget: min(max(slack/2, 18*time.Millisecond+3*g.Noise), 30*time.Millisecond+4*g.Noise),
		Ready:  now >= s.prober.quiet && s.member.Order().ID == 0 && now.Sub(g.Reported) < 2*g.Lag && v.Backlog < 20*time.Millisecond,
	}
	switch {
	case s.againstTCP():
		// The link must be full for a slope to tell its width, but its queue not.
		const least = 18 * time.Millisecond
		c.Ready = c.Ready && g.Tide.Full
		if headroom := g.Tide.High - g.Queue; headroom > -least && g.Tide.High > least {
			c.Ready, c.Budget = c.Ready && headroom > min(least, g.Tide.High/2), min(c.Budget, max(headroom*3/4, least))
		}
	case s.contest.undecided():
		c.Ready = false
	case s.prober.purpose == audit:
		// Only a rise from an empty queue is our own.
		c.Ready = c.Ready && g.Queue < g.Empty(Wire(rung))
	default:
		// Neighbours who all probed on top of each other's queue would keep it full.
		calm := min(g.Standing+g.Margin(), g.Empty(max(s.prober.trial.Capacity(), Wire(rung)))+g.Margin()/2)
		c.Ready = c.Ready && g.Queue < calm && s.member.OffBeat(now)
	}
	return c
}

func (s *Selector) climbed(now units.Instant, v *View, verdict probe.Verdict) {
	p := &s.prober
	s.measured(verdict)
	if s.crowd.known && verdict.Saturated && !verdict.Policed {
		s.link.searched = max(s.link.searched, p.layer) // the limit is the crowd's queue
	}
	if verdict.Answer == probe.Yes && p.shallow && !p.trial.Contested {
		s.ask(v, climb, p.layer, p.trial.Rate)
		return
	}
	if verdict.Answer == probe.Yes {
		p.passed = p.layer
		if !p.trial.Contested {
			s.link.searched = max(s.link.searched, p.layer)
		}
		if next := Above(&v.Ladder, p.layer); next != media.NoLayer && next <= v.Cap && now >= s.memory.allows(next) {
			s.ask(v, climb, next, p.trial.Rate)
			return
		}
	}
	// A deep bucket may last through one layer's trial, and run out in the next one's.
	for p.passed > media.Base && verdict.Policed && verdict.Capacity < v.Ladder[p.passed].Rate.Times(1/share) {
		p.passed--
	}
	if p.passed > max(s.proved, s.alone.layer) {
		s.alone.layer, s.alone.at, s.alone.presumed, p.climbs = p.passed, now, false, schedule{}
	}
	p.passed = media.Base
	if verdict.Policed && verdict.Capacity >= s.link.toClimb(v.Ladder[s.choice(v)]) {
		p.audits = schedule{now, climbEvery + soonest} // that measured the link for this layer too
	}
	// A near miss may be down to a layer's rate that is not yet well measured,
	// and on a noisy link any miss may be chance.
	const noisy = 7 * time.Millisecond
	least := soonest
	if verdict.Answer == probe.No && verdict.Capacity < p.trial.Rate.Times(0.9) && v.Gauge.Noise < noisy && !p.trial.Contested {
		least = 4 * soonest
	}
	p.climbs.postpone(now, least, climbEvery, s.random.Float64())
}

// keyframeNeeds returns the capacity at which a layer's keyframes are on time.
// With few frames a second, or on a long path, that is more than its rate needs.
// The sum is rough, so a layer that has not yet failed gets the benefit of the doubt.
func (s *Selector) keyframeNeeds(v *View, l media.Layer) units.Bitrate {
	const leastRoom = 50 * time.Millisecond
	room := v.Room
	if s.memory.failures[l] > 0 {
		room -= room / 6
	}
	return v.Ladder[l].Keyframe.Over(max(room, leastRoom))
}

func (s *Selector) audited(now units.Instant, v *View, verdict probe.Verdict) {
	p := &s.prober
	switch verdict.Answer {
	case probe.No:
		if until := s.fitted.Add(doubted); now < until && !verdict.Policed {
			p.audits = schedule{until.Add(-soonest), 0}
			return
		}
		s.measured(verdict)
		s.contest = contest{} // the queue may have been that layer's own
		s.stepDown(now, v, Fitting(&v.Ladder, p.layer, s.link.capacity.Times(gcc.Beta)))
	case probe.Yes:
		if p.trial.Deep || verdict.Capacity > s.link.capacity {
			s.measured(verdict)
		}
		if s.fitted = now; p.trial.Contested {
			s.fitted = now.Add(time.Minute)
		}
		every := auditEvery
		if p.trial.Deep {
			every = climbEvery // it takes a bucketful of padding, but one train decides
		}
		p.audits.postpone(now, soonest, every, s.random.Float64())
	default:
		p.audits = schedule{now, soonest}
	}
}

func (s *Selector) measured(verdict probe.Verdict) {
	if verdict.Answer == probe.Unclear {
		return
	}
	s.link.measured(verdict)
	s.gcc.Reset(verdict.Capacity)
}
