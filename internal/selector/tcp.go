package selector

import (
	"math"
	"time"

	"github.com/steadycast/steadycast/internal/bwe/path"
	"github.com/steadycast/steadycast/internal/media"
	"github.com/steadycast/steadycast/internal/probe"
	"github.com/steadycast/steadycast/internal/units"
)

// TCP takes whatever is left of a link, so beside it there is never room, and
// backing off would only hand over more. A layer is then judged by the share of
// the whole link that it would take.

const (
	// A layer is taken if it is under half of the link, and kept up to three fifths.
	climbShare, stayShare = 0.5, 0.6
	// shareLasts is how long a share that was measured is taken on trust.
	shareLasts = time.Minute
	// limitLasts is how long a limit that was read twice is. It spans a climb's retry.
	limitLasts = 25 * time.Second
	// slack is how long TCP may leave the link with room, before we ask for that instead.
	slack = 1500 * time.Millisecond
)

// followTide decides whether the viewer has a link to itself but for TCP.
func (s *Selector) followTide(now units.Instant, g *path.Gauge) {
	if s.link.whole != 0 && s.link.whole < s.sending.Times(1/0.8) && !s.inDoubt(now) && !s.crowd.known {
		g.Tide.Filled() // and should TCP come after all, this layer could not stay
	}
	// Newcomers who all probe at once make a tide too, until they find each other.
	tcp := (g.Tide.Turned() || g.Tide.Running && (s.tcp || s.member.Standing())) && !s.crowd.known && now.Sub(s.crowd.joined) > newcomer
	// The link's answers have changed, unless it is so thin that the queue is our own.
	if tcp != s.tcp && max(s.link.capacity, s.crowd.carried) > s.sending.Times(1.5) {
		s.prober.climbs = schedule{}
	}
	if tcp && !s.tcp {
		s.alone.layer = min(s.alone.layer, s.proved) // it was proved in a moment when TCP had backed off
	}
	if s.tcp = tcp; !tcp && s.fitted > now {
		s.fitted = 0 // a share is no longer reason enough
	}
}

// sized tells the tide what a trial has shown of the link's width. A climb that gets
// little more through than the layer, however hard it presses, has met nobody else.
func (s *Selector) sized(now units.Instant, v *View, verdict probe.Verdict) {
	const allBut = 1.15
	if s.prober.purpose == audit && verdict.Answer != probe.Yes {
		return
	}
	v.Gauge.Tide.Passed(verdict.Capacity)
	// TCP can hold a train back as much, but not twice to the same rate.
	off := math.Abs(float64(verdict.Capacity-s.link.limit())) / float64(verdict.Capacity)
	again := off < 0.01
	if g := v.Gauge; verdict.Answer == probe.No && !s.tcp && off < 0.03 && g.Standing < 3*g.Noise { // no more than jitter leaves
		s.link.confirmed = now
	}
	if verdict.Answer == probe.No && verdict.Capacity < Wire(v.Ladder[s.choice(v)]).Times(allBut) && (again || !v.Gauge.Tide.Turned()) {
		v.Gauge.Tide.Filled()
	}
}

// tooNarrow reports whether the link has just been seen to end, twice in the same
// place, below what layer would need beside TCP. Jitter can pass for a tide, and on a
// link that is not full a share reads far too small.
func (s *Selector) tooNarrow(now units.Instant, v *View, layer media.Layer) bool {
	l := &s.link
	return s.tcp && l.saturated && now.Sub(l.confirmed) < limitLasts && Wire(v.Ladder[layer]) > l.capacity.Times(stayShare)
}

// besideTCP reports whether a trial is to ask for a share, and not for room.
func (s *Selector) besideTCP(v *View) bool {
	return s.tcp && (v.Gauge.Tide.Slack < slack || s.prober.noRoom)
}

// misjudgesTCP reports whether the trial in progress is of the other kind.
func (s *Selector) misjudgesTCP(v *View) bool {
	return s.prober.trial.Contested != s.besideTCP(v) && s.prober.order().ID == 0
}

// shareQuestion asks whether layer is at most share of the link. On a full link
// all that a train adds goes into the queue, so if it adds the layer's rate, its
// slope is that share.
func (s *Selector) shareQuestion(v *View, layer media.Layer, floor units.Bitrate, share float64) probe.Question {
	sending := Wire(v.Ladder[s.choice(v)])
	sending = min(max(sending, v.Gauge.Tide.Usual()), sending.Times(1.25)) // with repairs and parity
	return probe.Question{Rate: sending + Wire(v.Ladder[layer]), Floor: floor, Contested: true, Tolerance: share, Unlikely: s.overShare(v, layer)}
}

// overShare reports whether layer is known to be more than its share of the link.
func (s *Selector) overShare(v *View, layer media.Layer) bool {
	return s.link.whole != 0 && Wire(v.Ladder[layer]) > s.link.whole.Times(stayShare)
}

// shared takes the answer to a shareQuestion, which tells the link's whole rate.
func (s *Selector) shared(v *View, verdict *probe.Verdict) {
	const least = 0.25 // a smaller share is too rough to divide by
	if verdict.Answer != probe.Yes && verdict.Share > 0 {
		// TCP slows down for a train, so the link is rather narrower than it reads.
		s.link.whole = Wire(v.Ladder[s.prober.layer]).Times(0.85 / verdict.Share)
	}
	if verdict.Answer == probe.Yes {
		verdict.Capacity = max(verdict.Capacity, Wire(v.Ladder[s.prober.layer]).Times(1/max(verdict.Share, least)))
	}
}

// overreaches reports whether the picture has just broken on a layer that is known
// to be more than its share.
func (s *Selector) overreaches(now units.Instant, v *View) bool {
	return s.tcp && now.Sub(v.Broken) < brief && s.overShare(v, s.choice(v))
}

// ride times such a train: the link must be full, but its queue far from it.
func ride(tide *path.Tide, queue time.Duration, c *probe.Conditions) {
	const least = 18 * time.Millisecond
	c.Ready = c.Ready && tide.Slack == 0
	// A queue that is well past where it last turned is deeper than we thought.
	if headroom := tide.High - queue; tide.High > least && headroom > -least {
		c.Ready = c.Ready && headroom > min(least, tide.High/2)
		c.Budget = min(c.Budget, max(headroom*3/4, least))
	}
}
