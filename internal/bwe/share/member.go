package share

import (
	"cmp"
	"math/rand/v2"
	"time"

	"github.com/steadycast/steadycast/internal/bwe/path"
	"github.com/steadycast/steadycast/internal/bwe/probe"
	"github.com/steadycast/steadycast/internal/bwe/selector"
	"github.com/steadycast/steadycast/internal/media"
	"github.com/steadycast/steadycast/internal/units"
)

// A ramp's own queue is no deeper than wakeDepth, and gone within wake of the link filling.
const wake, wakeDepth = time.Second, 150 * time.Millisecond

// A keyframe may be sent at so many times the fair share.
const borrowed = 1.5

// Input is how a viewer's feed stands.
type Input struct {
	Needs      *selector.Needs
	Layer, Cap media.Layer
	// Its own estimator has found that the link carries Own, and if Limited no more than Most. It allows Target.
	Own, Most, Target units.Bitrate
	Limited, Elastic  bool
	// Probing says that it is asking now, and Congested that GCC is holding it down.
	Probing, Congested bool
	// Policed says that the link's own limit drops packets, and builds no queue.
	Policed bool
	// Deaf says that reports are read too late for a ramp to be stopped in time.
	Deaf bool
	// Spare is how much later its frames could be.
	Spare time.Duration
	Gauge *path.Gauge
	Clock Clock
}

// Share is what a Member makes of that.
type Share struct {
	// Held says that others may be behind the same bottleneck, so the viewer is to take nothing above Layer.
	// Crowded says that they are. It is then to have Layer, which needs no probe of its own.
	Held, Crowded bool
	Layer         media.Layer
	// Excused says that congestion is put down to a relay's catching up, for now.
	Excused bool
	// Rate is its share then, if the link has been found to end.
	Rate units.Bitrate
	// Whole is the rate of the whole link, if its group has measured that. A burst is served at it.
	Whole units.Bitrate
	// Vouched says that the layer has lately fitted while everybody padded.
	Vouched bool
	// Listening says that the viewer must send no probe of its own, and Pad what it sends instead.
	Listening bool
	Pad       probe.Cluster
	Next      units.Instant
}

// Member is one viewer's part in the ramps. The zero Member is ready to use.
type Member struct {
	// The feed, as of its last decision.
	needs      selector.Needs
	layer, cap media.Layer
	heard      units.Instant
	crowded    bool
	spare      time.Duration
	besideTCP  bool

	beat        ramp // the newest that has been planned for
	ramps       int  // that have begun since it joined
	sweep       sweep
	pending     bool          // the sweep has yet to be weighed
	solo        bool          // it is off the beat
	asked       units.Bitrate // the level on the beat, that it is to be compared with
	doing, last part

	// What ramps and delays have shown.
	level   level
	policer policer
	history history
	pulses  pulses
	company company
	habit   habit
	onset   units.Instant // when the last ramp on the beat filled the link, or zero
	settled bool          // its level, or its group's, has been sure
	filled  bool          // some ramp has found the link full
	vouched units.Instant // until when the layer is known to fit

	fair   media.Layer
	short  int         // readings in a row by which that was too high
	next   media.Layer // what it becomes at moveAt
	moveAt units.Instant
	seat   seat
	lag    lag
	calm   units.Instant // when GCC last had no complaint
}

// part is what a member did in a ramp, and what it read.
type part struct {
	number int64
	video  units.Bitrate
	// It padded to weight times the ramp, for the sake of a layer, when its group had so many heads.
	weight float64
	layer  media.Layer
	heads  int
	held   bool // it went no further than that layer's edge
	Reading
}

// Observe takes the samples of one report. It marks as Doubtful those that the neighbours'
// padding may have delayed, since they say nothing of the viewer's own link.
func (m *Member) Observe(samples []path.Sample, g *path.Gauge) {
	var filled units.Instant
	if m.company.known() && m.level.Full && len(samples) > 0 {
		filled = m.beat.reaches(m.level.Rate)
		g.Tide.Discount(filled.Add(-lead), filled.Add(wake))
		// A shallow buffer overflows before the padding can be stopped, and a policer's bucket is slow to fill again.
		calm := filled.Add(wake)
		if m.policer.found() {
			calm = calm.Add(wake)
		}
		if at := samples[len(samples)-1].At; m.doing.number == m.beat.number && at > filled && at < calm {
			g.Loss.Forget(calm)
		}
	}
	for i := range samples {
		s := &samples[i]
		m.sweep.observe(s, g)
		m.history.add(s)
		m.habit.observe(s)
		m.pulses.observe(s, g)
		if s.Train >= firstID || s.At > filled && s.At.Sub(filled) < wake && s.Queue < wakeDepth && !s.Lost {
			s.Train, s.Doubtful = 0, true
		}
	}
}

// Advance is called for each of the viewer's decisions.
func (m *Member) Advance(now units.Instant, in *Input, random *rand.Rand) Share {
	m.follow(now, in)
	s := &m.sweep
	if s.open && in.Probing && now >= s.from && (now >= s.pads || !m.company.suspected()) {
		s.open, m.pending = false, false // its own probe has spoilt the reading
	}
	if m.sitsOut(now) || in.Deaf && now >= s.pads {
		s.open, m.pending = false, false
	}
	if s.open && now.Sub(s.until) > unheard {
		s.conclude(in.Gauge)
	}
	if m.seat.jitter == 0 {
		m.seat.jitter = time.Duration(random.Int64N(int64(stagger)))
	}
	if m.pending && !s.open {
		m.pending = false
		m.weigh(now, in, random)
	}
	if !s.open && (m.beat == ramp{} || now.Sub(m.beat.began) >= Period+briefing) {
		m.plan(now, rampAt(now, in.Clock), in, random)
	}

	share := Share{Crowded: m.company.known(), Held: m.company.suspected(), Layer: m.fair, Vouched: now < m.vouched, Next: units.Never}
	share.Excused = m.excuses(now, in)
	if share.Crowded && m.filled {
		share.Rate = max(m.policer.bounds(m.level.Rate).least, m.needs[m.layer].Wire)
	}
	if m.governed() && m.seat.group.link.Capacity.Full && m.seat.group.share.least != 0 {
		share.Rate, share.Whole = max(m.seat.group.share.least, m.needs[m.layer].Wire), m.seat.group.link.Capacity.Rate
	}
	if s.open {
		share.Listening = m.company.suspected() && now >= s.from || now >= s.pads.Add(-lead)
		if m.overshoots(now, in) {
			s.until = min(s.until, now)
		}
		share.Pad, share.Next = s.pad(now, random)
	}
	if m.company.likely() && share.Pad.ID == 0 && (in.Gauge.Standing > filled || in.Gauge.Tide.Running || m.pulses.known(now)) {
		pad, next := m.pulses.pad(now, m.beat, m.needs[m.layer].Wire)
		share.Pad, share.Next = pad, min(share.Next, next)
	}
	return share
}

// follow keeps up with the feed.
func (m *Member) follow(now units.Instant, in *Input) {
	switch {
	case in.Layer < min(m.layer, m.fair, in.Cap) && in.Needs[m.layer].Live: // GCC has taken a layer away
		m.seat.lose(now)
		if now.Sub(m.pulses.climbed) < pulsesLast {
			m.pulses.barredUntil = now.Add(barred)
		}
		m.fair, m.next, m.level, m.last.number = in.Layer, in.Layer, level{}, 0
	case !m.company.suspected():
		m.fair, m.next = in.Layer, in.Layer
	case now >= m.moveAt:
		m.fair = m.next
	}
	if m.company.known() && (!m.crowded || in.Layer < m.layer) {
		in.Gauge.Tide.Forget() // a crowd that takes too much raises the queue just as TCP does
	}
	m.crowded = m.company.known()
	repeatable := m.level.sure() && m.last.Full && near(m.last.Level, m.level.Rate) && m.last.Level > m.last.video
	m.besideTCP = m.pulses.known(now) && (m.besideTCP || in.Gauge.Tide.Running || m.last.Standing) && !repeatable
	m.needs, m.layer, m.cap, m.heard = *in.Needs, in.Layer, in.Cap, in.Gauge.Reported
	if g := m.seat.group; m.governed() && m.seat.fresh && g.link.Capacity.sure() {
		m.pulses.ceiling = g.share.least
	}
	m.spare = in.Spare
	m.watch(now, in)
}

// edge returns the capacity that the highest layer up to l needs.
func (m *Member) edge(l media.Layer) units.Bitrate {
	need := &m.needs[m.needs.Highest(l)]
	rate := cmp.Or(need.Climb.From, need.Wire)
	if m.seat.shared && rate > need.Wire { // a far viewer's keyframes must go faster, but they can borrow what the neighbours leave idle
		rate = max(need.Wire, rate.Times(1/borrowed))
	}
	return rate.Times(1 / selector.Share)
}

// within returns the highest layer that may be taken with a share of the link.
func (m *Member) within(share units.Bitrate) media.Layer {
	l := m.needs.Highest(media.Base)
	for up := m.needs.Above(l); up != media.NoLayer && up <= m.cap && m.needs[up].Climb.From != 0 && m.edge(up) <= share; up = m.needs.Above(up) {
		l = up
	}
	return l
}
