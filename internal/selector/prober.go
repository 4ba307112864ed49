package selector

import (
	"time"

	"github.com/steadycast/steadycast/internal/bwe/path"
	"github.com/steadycast/steadycast/internal/media"
	"github.com/steadycast/steadycast/internal/probe"
	"github.com/steadycast/steadycast/internal/units"
)

const (
	// A question is asked again after soonest at first, and then ever more
	// rarely. The limits leave time to act on any change within 30 s.
	soonest                = 2 * time.Second
	auditEvery, climbEvery = 14 * time.Second, 16 * time.Second
	// No train starts after a hold-up at the relay for as long as it lasted, up to settle.
	settle = 100 * time.Millisecond
	// lagMemory is how long it may still be to blame for a trial's verdict.
	lagMemory = 5 * time.Second
	// longestTrain is how long one may last, with the queue that it leaves.
	longestTrain = time.Second
	// On a link under thin, a handshake's few kilobytes make a queue of 25 ms or more.
	thin = 1500 * units.Kbps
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
	layer   media.Layer   // that the trial is about
	quiet   units.Instant // no train starts before this
	// passed is the highest layer proved by a climb that is still going on.
	// Taking each in turn would be a change and a keyframe for nothing.
	passed         media.Layer
	climbs, audits schedule
	noRoom         bool // the last climb asked for room beside TCP, and found none
	shallow        bool // the trial has put off looking for a policer
	trial          probe.Trial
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

func (p *prober) begin(why purpose, layer media.Layer, q probe.Question) {
	p.purpose, p.layer, p.trial = why, layer, probe.NewTrial(q)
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

func (p *prober) interrupt(from, until units.Instant) {
	p.trial.Interrupt(until)
	p.quiet = max(p.quiet, until.Add(min(until.Sub(from), settle)))
}

// lagged reports whether the relay was lately held up.
func (p *prober) lagged(now units.Instant) bool { return p.quiet != 0 && now.Sub(p.quiet) < lagMemory }

// restart drops the trial and the schedules: the link has changed.
func (p *prober) restart(now units.Instant) {
	*p = prober{quiet: p.quiet, climbs: schedule{now, soonest}, audits: schedule{now, soonest}}
}

// probe begins whichever trial is due, and acts on one that has ended.
func (s *Selector) probe(now units.Instant, v *View) {
	p := &s.prober
	if p.purpose != idle && (s.misjudgesTCP(v) || s.onlyBids(v) || p.purpose == climb && s.overfull()) {
		p.purpose = idle // it was asking the wrong question
	}
	for p.purpose != idle || s.beginTrial(now, v) {
		verdict := p.trial.Advance(now, s.conditions(now, v), s.random, &s.ids)
		s.crowd.carried = max(s.crowd.carried, verdict.Capacity)
		if verdict.Answer == probe.Pending {
			return
		}
		if p.trial.Contested {
			s.shared(v, &verdict)
		} else if !s.crowd.known {
			s.link.jitters(verdict.Scatter, v.Gauge)
		}
		s.sized(now, v, verdict)
		ended := p.purpose
		p.purpose = idle
		if ended == audit {
			s.audited(now, v, verdict)
		} else {
			s.elbowed(now, v, verdict)
			s.outdrawn(verdict)
			s.dwarfed(now, v, verdict)
			s.climbed(now, v, verdict)
		}
	}
}

// beginTrial reports whether one was due.
func (s *Selector) beginTrial(now units.Instant, v *View) bool {
	switch layer := s.choice(v); {
	case v.Sending != layer || s.member.Busy():
	case layer > Highest(&v.Ladder, media.Base) && s.auditDue(now, v):
		s.beginAudit(v)
	default:
		s.considerClimb(now, v)
	}
	return s.prober.purpose != idle
}

// conditions returns what the trial may do at the moment.
func (s *Selector) conditions(now units.Instant, v *View) probe.Conditions {
	g, p, rung := v.Gauge, &s.prober, v.Ladder[s.choice(v)]
	proved := max(p.trial.Capacity(), Wire(rung))
	// A keyframe may come at any time, and must still be on time behind the probe.
	slack := v.Spare - max(s.link.capacity, proved).TimeFor(rung.Keyframe)
	c := probe.Conditions{
		Gauge:  g,
		Quota:  v.Trains,
		Budget: min(max(slack/2, 18*time.Millisecond+3*g.Noise), 30*time.Millisecond+4*g.Noise),
		Ready:  now >= p.quiet && s.member.Order().ID == 0 && now.Sub(g.Reported) < 2*g.Lag && v.Backlog < 20*time.Millisecond,
	}
	switch {
	case v.Measuring:
		c.Ready = false
	case s.link.saturated && slack < c.Budget && !s.tcp && v.KeyframeDue > now && v.KeyframeDue.Sub(now) < g.Lag+longestTrain:
		c.Ready = false // its queue would make that keyframe late
	case now < v.Handshake && s.link.saturated && s.link.capacity < thin:
		// Together they could freeze the picture, and a probe that has failed before is in no hurry.
		c.Ready = false
	case p.purpose != idle && p.trial.Contested:
		ride(&g.Tide, g.Queue, &c)
	case s.hush.on(now) && !s.tcp:
		c.Ready = false
	case p.purpose == audit:
		// Only a rise from an empty queue is our own.
		c.Ready = c.Ready && g.Queue < g.Empty(Wire(rung))
	case s.laden(v):
		c.Ready = false
	default:
		// Neighbours who all probed on top of each other's queue would keep it full.
		c.Ready = c.Ready && g.Queue < min(g.Standing+g.Margin(), g.Empty(proved)+g.Margin()/2) && s.member.OffBeat(now)
	}
	return c
}

// laden reports whether the link's own queue leaves no time for a probe's.
func (s *Selector) laden(v *View) bool {
	g, rung := v.Gauge, v.Ladder[s.choice(v)]
	keyframe := max(s.link.capacity, Wire(rung)).TimeFor(rung.Keyframe)
	return g.Standing > 3*noisy && v.Room-g.Standing-keyframe < 18*time.Millisecond+3*g.Noise
}

// measured takes what a trial found of the link.
func (s *Selector) measured(verdict probe.Verdict) {
	if verdict.Answer == probe.Unclear {
		return
	}
	s.link.measured(verdict)
	s.gcc.Reset(verdict.Capacity)
}
