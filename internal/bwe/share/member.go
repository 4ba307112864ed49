package share

import (
	"math/rand/v2"
	"time"

	"github.com/steadycast/steadycast/internal/bwe/probe"
	"github.com/steadycast/steadycast/internal/bwe/selector"
	"github.com/steadycast/steadycast/internal/media"
	"github.com/steadycast/steadycast/internal/path"
	"github.com/steadycast/steadycast/internal/units"
)

const (
	// A ramp goes so far past an edge that a link which ends there would show this queue, or
	// at least empty the deepest bucket (Flach et al., SIGCOMM 2016).
	shallow, deep = 12 * time.Millisecond, 550 * time.Millisecond
	// A policer whose rate is known has its bucket emptied again only by one ramp in so many.
	redrain = 16
	// agreement is the factor within which the members of one queue read a ramp.
	agreement = 1.05
	// A witness pads to so much of the ramp. Behind a fair queue it then meets no delay when the others do.
	lighter = 0.75
	// noisiest is a busy Wi-Fi network's jitter, with some to spare. A mobile one has more.
	noisiest = 6 * time.Millisecond
	// stagger spreads the changes of layer that one ramp brings about.
	stagger = time.Second
	// A ramp's own queue is no deeper than wakeDepth, and gone within wake of the link filling.
	wake, wakeDepth = time.Second, 150 * time.Millisecond
)

// Input is how a viewer's feed stands.
type Input struct {
	Needs      *selector.Needs
	Layer, Cap media.Layer
	// Own is the most that the link has carried when the viewer asked alone, and Probing says that it is asking now.
	Own     units.Bitrate
	Probing bool
	Gauge   *path.Gauge
	Clock   Clock
}

// Share is what a Member makes of that.
type Share struct {
	// Crowded says that others are behind the same bottleneck. The viewer is then to
	// have Layer, which needs no probe of its own, and nothing higher.
	Crowded bool
	Layer   media.Layer
	// Vouched says that the layer has lately fitted while everybody padded.
	Vouched bool
	// Listening says that the viewer must send no probe of its own, and Pad what it sends instead.
	Listening bool
	Pad       probe.Cluster
	Next      units.Instant
}

// Member is one viewer's part in the ramps. The zero Member is ready to use.
type Member struct {
	needs      selector.Needs
	layer, cap media.Layer
	heard      units.Instant

	sweep       sweep
	pending     bool // the sweep has yet to be weighed
	solo        bool // it is off the beat
	beat        ramp // the newest that has been planned for
	doing, last part

	level   level
	policer policer
	history history
	filled  bool // some ramp has found the link full
	crowded bool
	company company
	vouched units.Instant // until when

	fair   media.Layer
	short  int         // readings in a row by which that was too high
	next   media.Layer // what it becomes at moveAt
	moveAt units.Instant
	seat   seat
}

// part is what a member did in a ramp, and what it read.
type part struct {
	number int64
	video  units.Bitrate
	// It padded to weight times the ramp, for the sake of an extra layer that fitted or not.
	weight float64
	extra  media.Layer
	fitted bool
	Reading
}

// Observe takes the samples of one report. It marks as Doubtful those that the neighbours'
// padding may have delayed, since they say nothing of the viewer's own link.
func (m *Member) Observe(samples []path.Sample, g *path.Gauge) {
	var filled units.Instant
	if m.company.known() && m.level.full {
		filled = m.beat.reaches(m.level.rate)
		g.Tide.Discount(filled.Add(-lead), filled.Add(wake))
	}
	for i := range samples {
		s := &samples[i]
		m.sweep.observe(s, g)
		m.history.add(s)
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
		s.open, m.pending = false, false
	}
	if s.open && now.Sub(s.until) > unheard {
		s.conclude(in.Gauge)
	}
	if most := m.seat.most; most != 0 && m.next == m.fair && m.fair > m.within(most) && !m.fits(most) {
		m.move(now, m.within(most), random)
	}
	if m.pending && !s.open {
		m.pending = false
		m.weigh(now, in, random)
	}
	if !s.open && (m.beat == ramp{} || now.Sub(m.beat.began) >= Period) {
		m.plan(now, rampAt(now, in.Clock), in.Gauge)
	}

	share := Share{Crowded: m.company.known(), Layer: m.seat.allowed(now, m.fair), Vouched: now < m.vouched, Next: units.Never}
	if s.open {
		share.Listening = m.company.suspected() && now >= s.from || now >= s.pads.Add(-lead)
		share.Pad, share.Next = s.pad(now, random)
	}
	return share
}

// follow keeps up with the feed.
func (m *Member) follow(now units.Instant, in *Input) {
	switch overused := in.Layer < min(m.layer, m.seat.allowed(now, m.fair), in.Cap) && in.Needs[m.layer].Live; {
	case overused:
		m.seat.yield(now)
		if in.Layer < m.fair {
			m.fair, m.next, m.level = in.Layer, in.Layer, level{}
		}
	case !m.company.known():
		m.fair, m.next = in.Layer, in.Layer
	case now >= m.moveAt:
		m.fair = m.next
	}
	if m.company.known() && (!m.crowded || in.Layer < m.layer) {
		in.Gauge.Tide.Forget() // a crowd that takes too much raises the queue just as TCP does
	}
	m.crowded = m.company.known()
	m.seat.advance(now, m.fair)
	m.company.carried(now, in.Own)
	m.needs, m.layer, m.cap, m.heard = *in.Needs, in.Layer, in.Cap, in.Gauge.Reported
}

// legible reports whether a link is quiet enough for a viewer to find a crowd on it by itself.
func legible(g *path.Gauge) bool { return g.Noise < noisiest && !g.Tide.Running }

// edge returns the capacity that the highest layer up to l needs.
func (m *Member) edge(l media.Layer) units.Bitrate {
	return m.needs[m.needs.Highest(l)].Climb.From.Times(1 / selector.Share)
}

// within returns the highest layer that may be taken with a share of the link.
func (m *Member) within(share units.Bitrate) media.Layer {
	l := m.needs.Highest(media.Base)
	for up := m.needs.Above(l); up != media.NoLayer && up <= m.cap && m.edge(up) <= share; up = m.needs.Above(up) {
		l = up
	}
	return l
}

// plan decides what part to take in a ramp. Everybody takes part in every second one,
// and those whose share is in doubt in the rest.
//
// A viewer who knows of no neighbours checks only the layer that it has. That is enough
// to fill a link that is too full, and so to show them to it, and it to them.
func (m *Member) plan(now units.Instant, r ramp, g *path.Gauge) {
	if r.number == m.beat.number && m.beat != (ramp{}) {
		return
	}
	m.beat = r
	base, video := m.needs.Highest(media.Base), m.needs[m.layer].Wire
	from, pads, until := m.needs[base].Wire, video, m.edge(m.cap)
	m.doing = part{number: r.number, video: video, weight: 1}
	queue := shallow + deviations*g.Noise
	switch s := &m.seat; {
	case now > r.reaches(from), !m.company.known() && !legible(g),
		(r.number%2 != 0 || r.number%4 != 0 && m.policer.found() && !s.shared) && !m.inDoubt():
		return
	case m.company.suspected():
		// One who has leftovers pads in proportion to them. The ramp then passes the fair
		// layer's edge exactly if all the layers together are within 85%.
		fair := m.edge(max(m.fair, m.within(s.least)))
		if s.extra > m.fair {
			m.doing.extra, m.doing.weight = s.extra, max(1, float64(m.edge(s.extra))/float64(fair))
		}
		if s.witness == r.number {
			m.doing.weight = lighter
		}
		if s.headroom != 0 && !(s.policed && r.number%redrain == 0) {
			until = min(until, fair.Times(max(s.headroom, 1)))
		} else if s.policed || m.policer.found() || m.level.full || m.fair < m.needs.Highest(m.cap) {
			queue = deep
		}
	case m.layer == base:
		pads = 2 * until
	default:
		until = m.edge(m.layer)
	}
	w := m.doing.weight
	m.sweep.begin(r.times(w), video, from.Times(w), max(pads, from.Times(w)), until.Times(w), queue)
	m.pending, m.solo = true, false
}

func (m *Member) inDoubt() bool {
	if m.seat.shared {
		return m.seat.doubt
	}
	return m.company.suspected() && m.unsure()
}

func (m *Member) unsure() bool { return !m.company.known() || !m.level.sure() || m.short > 0 }

// weigh acts on the sweep's reading.
func (m *Member) weigh(now units.Instant, in *Input, random *rand.Rand) {
	s := &m.sweep
	r := s.reading
	if m.solo {
		if m.company.askedAlone(now, r, m.last.Level); m.company.known() && !m.crowded {
			m.choose(now, in.Gauge, random)
		}
		return
	}
	if r.Passed == 0 && r.Level.Times(selector.Share) >= m.needs[m.layer].Stay.From {
		m.vouched = now.Add(2*Period + wake)
	} else if r.Full {
		m.vouched = 0
	}

	// Where only some were in doubt, they had the link to themselves.
	if r.Level = r.Level.Times(1 / m.doing.weight); m.beat.number%2 != 0 && !m.seat.shared && m.last.Full && r.Level > m.last.Level.Times(alike) {
		return
	}
	repeated := r.Full && m.last.Full && near(r.Level, m.last.Level)
	if !m.seat.shared && !(m.company.known() && (r.Standing || m.beat.number%2 != 0)) {
		m.company.askedTogether(now, repeated)
	}
	if s.passive() {
		m.company.filled(now, s.video.Times(wide))
	} else if r.Full && r.Level > s.video {
		m.company.filled(now, r.Level.Times(apart))
	} else if !r.Full {
		m.company.carried(now, r.Level)
	}
	m.last, m.last.Reading = m.doing, r
	if m.doing.weight < 1 {
		return
	}
	if m.last.fitted = s.reading.Level >= m.edge(m.last.extra); m.last.extra != media.Base && !m.last.fitted {
		m.crampedBy(1-float64(s.reading.Level)/float64(m.edge(m.last.extra)), now, random)
		return
	}
	if r.Full {
		m.policer.take(r.Passed, 1, r.Passed != 0)
	}
	if _, most := m.policer.bounds(); r.Standing || r.Full && !m.fits(r.Level.Times(most)) {
		m.short++
	} else {
		m.short = 0
	}
	if repeated && m.short > 1 && m.fair > media.Base {
		m.company.presume(known) // alone or not, it has too much
	}
	if m.level.take(r); m.company.known() {
		m.choose(now, in.Gauge, random)
	}
	if repeated && m.company.suspected() && !m.seat.shared && m.doing.weight == 1 && m.company.worthAsking(random) {
		m.askAlone(now, in.Gauge, random)
	}
}

// crampedBy takes a reading that falls short of the member's extra layer by some share. After two
// in a row it yields by chance, since with the Bus away nobody can say how many must.
func (m *Member) crampedBy(shortfall float64, now units.Instant, random *rand.Rand) {
	const leastChance, perShortfall = 0.3, 4
	if !m.last.Full && !m.last.Standing {
		return
	}
	if m.short++; m.short > 1 && random.Float64() < leastChance+perShortfall*shortfall {
		m.seat.yield(now.Add(time.Duration(random.Int64N(int64(Period)))))
		m.short = 0
	}
}

// choose moves the fair layer to where the level has it.
func (m *Member) choose(now units.Instant, g *path.Gauge, random *rand.Rand) {
	least, most := m.policer.bounds()
	low, high := m.level.rate.Times(least), m.level.rate.Times(most)
	// One reading will do for a first climb. Later it may be of a ramp that others had left.
	rises := m.last.Level != 0 && (m.level.n > 1 && m.level.odd == 0 || !m.filled)
	switch s := &m.seat; {
	case s.most == 0:
	case s.policed:
		low, rises = s.least, true
	default:
		if s.holders { // they depress the reading, and will make way
			low = low.Times(alike)
		}
		low, rises = min(low, s.least.Times(agreement)), m.last.Level != 0
	}
	overfull := m.last.Standing && !g.Tide.Running
	// Those on higher layers depress the reading, so they are given time to go first.
	patience := 2
	if m.needs.Above(m.fair) != media.NoLayer {
		patience++
	}
	if m.seat.holders {
		patience += 2
	}
	switch {
	case m.short >= patience && m.fair > media.Base && (overfull || !m.fits(high)):
		m.move(now, m.needs.Highest(m.fair-1), random)
	case rises && m.within(low) > m.fair:
		m.move(now, m.within(low), random)
	}
	m.filled = m.filled || m.last.Full
}

// fits reports whether the fair layer may stay with a share of the link.
func (m *Member) fits(share units.Bitrate) bool {
	return share.Times(selector.Share) >= m.needs[m.fair].Stay.From
}

// move changes the fair layer at some time soon.
func (m *Member) move(now units.Instant, l media.Layer, random *rand.Rand) {
	if l < m.fair {
		m.short = min(m.short, 1)
		m.level.unsettle() // it was measured with more on the link
	}
	m.next, m.moveAt = l, now.Add(time.Duration(random.Int64N(int64(stagger))))
}

// askAlone repeats the ramp's last stretch by itself, at some time before the next.
func (m *Member) askAlone(now units.Instant, g *path.Gauge, random *rand.Rand) {
	const from, quiet = 0.9, Period * 3 / 4
	level, video := m.last.Level, m.sweep.video
	start := level.Times(from)
	if m.policer.found() {
		start = level.Times(min(m.policer.passed, 1) * from)
	}
	at := m.beat.began.Add(quiet + time.Duration(random.Int64N(int64(Period-quiet))))
	if at.Sub(now) < wake/2+lead {
		return
	}
	r := m.beat
	r.began = r.began.Add(at.Sub(r.reaches(start)))
	m.sweep.begin(r, video, start, max(start, video), level, 3*shallow+deviations*g.Noise)
	m.pending, m.solo = true, true
}
