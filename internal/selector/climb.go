package selector

import (
	"time"

	"github.com/steadycast/steadycast/internal/media"
	"github.com/steadycast/steadycast/internal/probe"
	"github.com/steadycast/steadycast/internal/units"
)

const (
	// For so long after a step down, the link is asked again at least so often.
	// Whatever took it is as likely to be gone soon as to stay.
	hopefulFor, hopefulEvery = 40 * time.Second, 5 * time.Second
	// A wire has no more Noise than wired. From noisy, any one miss may be chance.
	wired, noisy = 2500 * time.Microsecond, 7 * time.Millisecond
	// Until noiseKnown after a join, a lump of jitter can pass for a thin link's limit.
	noiseKnown = 3 * time.Second
)

// considerClimb begins a trial of the next layer, if one is due.
func (s *Selector) considerClimb(now units.Instant, v *View) {
	p, layer := &s.prober, s.choice(v)
	switch next := Above(&v.Ladder, max(layer, s.alone.layer)); {
	case s.alone.layer > layer && !s.crowd.known: // first take what is proved
	case !s.mayTry(now, v, next):
	case s.onlyBids(v):
		// A bid finds out the same, and neighbours do not take it for an overload.
		s.alone = claim{layer: next, at: now, presumed: true}
		p.climbs = schedule{now, time.Duration(s.random.Float64() * float64(climbEvery))} // should the crowd seem gone to all at once
	case s.overfull(), s.finishClimb(now, v):
	case now >= p.climbs.due():
		if !s.crowd.known && s.crowd.seasoned(now) {
			s.crowd.carried = 0 // a link can fall quietly, and this trial will tell
		}
		s.beginClimb(v, next, Wire(v.Ladder[layer]).Times(1.05))
	}
}

func (s *Selector) mayTry(now units.Instant, v *View, l media.Layer) bool {
	return l != media.NoLayer && l <= v.Cap && v.KeyframeRoom[l] > 0 && now >= s.memory.allows(l) && !s.tooNarrow(now, v, l)
}

// beginClimb asks whether a link that is known to carry floor has room for layer.
func (s *Selector) beginClimb(v *View, layer media.Layer, floor units.Bitrate) {
	p, link := &s.prober, &s.link
	if p.shallow = false; s.besideTCP(v) {
		p.begin(climb, layer, s.shareQuestion(v, layer, floor, climbShare))
		return
	}
	q := link.question(max(link.toClimb(v.Ladder[layer]), s.keyframeNeeds(v, layer)), floor)
	q.Video, q.Failed = Wire(v.Ladder[s.choice(v)]), s.memory.failures[layer] > 0
	if !link.policed && layer > link.searched {
		// Twice the rate is too much to try on a link that lately could not carry it once.
		// Far below that, scouts go on toward twice the rate, which is what gets them past a shaper's burst.
		p.shallow = link.limit() < q.Rate && link.limit() > q.Rate/2
		q.Deep = !p.shallow
	}
	p.begin(climb, layer, q)
}

// keyframeNeeds returns the capacity at which a layer's keyframes are on time.
// With few frames a second, or on a long path, that is more than its rate needs.
func (s *Selector) keyframeNeeds(v *View, l media.Layer) units.Bitrate {
	room := v.KeyframeRoom[l]
	if s.memory.failures[l] > 0 {
		room -= room / 6
	}
	return v.Ladder[l].Keyframe.Over(max(room, time.Millisecond)).Times(1.05)
}

// climbed takes a climb's verdict. It goes on to the next layer while it can,
// and then claims the highest that passed.
func (s *Selector) climbed(now units.Instant, v *View, verdict probe.Verdict) {
	p := &s.prober
	s.measured(verdict)
	if s.crowd.known && verdict.Saturated && !verdict.Policed {
		s.link.searched = max(s.link.searched, p.layer) // the limit is the crowd's queue
	}
	if verdict.Answer == probe.Yes && s.goOn(now, v, verdict) {
		return
	}
	if verdict.Policed {
		s.policedAt(now, v, verdict.Capacity)
	}
	for p.trial.Contested && p.passed > media.Base && s.overShare(v, p.passed) {
		p.passed-- // a faster train has shown how narrow the link is
	}
	if p.passed > max(s.proved, s.alone.layer) {
		s.alone, p.climbs = claim{layer: p.passed, at: now}, schedule{}
	}
	p.passed = media.Base

	if p.noRoom = s.tcp && !p.trial.Contested && verdict.Answer == probe.No; p.noRoom {
		p.climbs = schedule{}
		return
	}
	least, most := s.retry(now, v, verdict)
	p.climbs.postpone(now, least, most, s.random.Float64())
}

// retry returns the least and the most to wait before the next climb.
func (s *Selector) retry(now units.Instant, v *View, verdict probe.Verdict) (least, most time.Duration) {
	p, noise := &s.prober, v.Gauge.Noise
	// A near miss may be down to a layer's rate that is not yet well measured.
	far := verdict.Answer == probe.No && verdict.Capacity < p.trial.Rate.Times(0.9) && !p.trial.Contested
	fell := s.memory.failures[p.layer] > 0 && now.Sub(s.crowd.began) < hopefulFor && !verdict.Policed && !s.crowd.known
	switch {
	case p.trial.Contested && verdict.Share > stayShare:
		return climbEvery, climbEvery // the link will be no wider, and TCP's going is noticed
	case fell && far && noise > wired:
		return climbEvery * 3 / 4, climbEvery // a radio that has faded is best left to settle
	case fell:
		return soonest, hopefulEvery
	case far && noise < noisy && (noise < wired/2 || now.Sub(s.crowd.joined) > noiseKnown):
		return 4 * soonest, climbEvery
	}
	return soonest, climbEvery
}

// goOn takes a trial that has passed, and reports whether it has begun another.
func (s *Selector) goOn(now units.Instant, v *View, verdict probe.Verdict) bool {
	p, next := &s.prober, s.prober.layer
	if !p.shallow {
		if p.passed, next = p.layer, Above(&v.Ladder, p.layer); !p.trial.Contested && !verdict.Unsought {
			s.link.searched = max(s.link.searched, p.layer)
		}
	}
	if !s.mayTry(now, v, next) {
		return false
	}
	s.beginClimb(v, next, p.trial.Rate)
	return true
}

// policedAt takes the rate of a policer that a climb has met, which speaks for
// the lower layers too.
func (s *Selector) policedAt(now units.Instant, v *View, rate units.Bitrate) {
	const roughly = 1.1 // is how well a rate is known, so far from what was asked
	p, layer := &s.prober, s.choice(v)
	// A deep bucket may last through one layer's trial, and run out in the next one's.
	// If it had been met by then, that trial was the more exact.
	most := rate
	if p.trial.Question.Policed {
		most = rate.Times(roughly)
	}
	for p.passed > media.Base && most < needs(v.Ladder[p.passed], 0) {
		p.passed--
	}
	if stay := s.link.toStay(v.Ladder[layer]); rate >= stay.Times(roughly) {
		p.audits = schedule{now, climbEvery + soonest}
	} else if rate < stay {
		p.audits = schedule{}
	}
}
