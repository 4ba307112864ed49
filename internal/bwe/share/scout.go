package share

import (
	"math/rand/v2"
	"time"

	"github.com/steadycast/steadycast/internal/bwe/path"
	"github.com/steadycast/steadycast/internal/bwe/selector"
	"github.com/steadycast/steadycast/internal/media"
	"github.com/steadycast/steadycast/internal/units"
)

const (
	// apart is the factor between two rates that is not put down to error.
	apart = 1.07
	// A link that has carried wide times the video has no reason of its own to delay it.
	wide = 1.5
	// A member that is certain asks alone after one ramp in so many.
	recheck = 12
	// noisiest is a busy Wi-Fi network's jitter, with some to spare. No ramp can be read through more.
	// A crowd's own disorder adds some, which passes once its members hold.
	noisiest, disorderly = 6 * time.Millisecond, 8 * time.Millisecond
	// A viewer is a newcomer until so many ramps have begun. It then still has three in which to find its layer within 30 s.
	newcomer = 4
	// A crowd that it has joined shows within a minute, or so many ramps. Room that appears later is the link's own.
	young = 12
	// overloaded is more loss than a link that can carry video has by chance.
	overloaded = 0.05
)

// watch looks for what a private link does not do: congestion well under what it
// has carried, or room for a layer well over where it has ended.
func (m *Member) watch(now units.Instant, in *Input) {
	c, g := &m.company, in.Gauge
	m.habit.take(now, in.Own, in.Most, in.Limited && !in.Probing && m.ramps > 1)
	congested := in.Congested && m.habit.carriedOver(m.needs[m.layer].Wire.Times(wide))
	wish := m.within(in.Target.Times(1 / selector.Share))
	roomy := m.young() && wish > m.layer && m.habit.endedUnder(m.edge(wish).Times(1/alike))
	if congested || roomy {
		m.suspect(now, g)
	}
	switch base := m.needs.Highest(media.Base); {
	case !m.new():
		if (in.Elastic || g.Tide.Running) && m.seat.alike < leastStrays { // a download explains it all. But so does a crowd that is arriving
			c.tries = 0
		}
	case !c.suspected():
		c.ignorant = m.layer > base
	case c.ignorant && (c.known() || in.Congested && g.Loss.Recent() > overloaded):
		// While many hold a layer that each has proved alone, every ramp reads low. So they start again.
		m.fair, m.next, m.level, m.filled, c.ignorant = base, base, level{}, false, false
	}
}

// new reports whether the viewer has only just come. It then gives company the
// benefit of the doubt: it has no past to go by, and little to lose.
func (m *Member) new() bool { return m.ramps <= newcomer && !m.company.resumed }

func (m *Member) young() bool { return m.ramps < young && !m.company.resumed }

func (m *Member) suspect(now units.Instant, g *path.Gauge) {
	if !m.habit.radio(now) && !m.misled(now, g) && g.Noise < disorderly {
		m.company.suspect(now)
	}
}

// scout plans the part in a ramp of a viewer who knows of no company. A suspect takes all of it.
// Anybody else only checks the layer that it has, as it would have had to at some other time.
// When all do that at once, they fill a link that is over 85%.
func (m *Member) scout(now units.Instant, r ramp, in *Input, random *rand.Rand) {
	base, video, g := m.needs.Highest(media.Base), m.needs[m.layer].Wire, in.Gauge
	// A newcomer who is left on the lowest layer may have neighbours who are content. Its ramps show it to them.
	stuck := m.layer == base && in.Limited && m.within(in.Own) == base && !m.narrow()
	if stuck && m.new() && m.ramps > 1 && m.ramps < newcomer && r.number%2 == 0 {
		m.suspect(now, g)
	}
	m.company.ramped(now)
	from, pads, until, queue := m.needs[base].Wire, video, m.edge(m.cap), shallow+deviations*g.Noise
	switch {
	case now > r.reaches(from), in.Spare < wakeDepth, g.Noise >= noisiest, m.habit.radio(now):
		return // it cannot afford to look for a crowd, or could not tell one from its link's own ways
	case m.seat.alike >= leastStrays && r.number%2 != 0: // a full link takes seconds to drain a ramp's queue
		if random.IntN(m.seat.alike) < askers {
			m.askAlone(now, now.Add(wake+time.Duration(random.Int64N(int64(Period-2*wake)))), g)
		}
		return
	case m.company.suspected():
		if m.layer < m.needs.Highest(m.cap) {
			queue = deep
		}
	case m.misled(now, g), g.Tide.Running && (r.number%2 != 0 || g.Standing > filled):
		return
	case m.layer == base || r.number%2 != 0:
		pads = 2 * until // it only watches
	default:
		until = m.needs[m.layer].Stay.From.Times(1 / selector.Share)
		pads, queue = max(video, until.Times(1/apart)), queue-shallow+telling+time.Millisecond
	}
	m.doing = part{number: r.number, video: video, weight: 1}
	m.sweep.begin(r, video, from, pads, until, queue)
	m.pending, m.solo = true, false
}

// lookForCompany takes a reading on the beat as a sign for or against there being neighbours.
func (m *Member) lookForCompany(now units.Instant, g *path.Gauge, random *rand.Rand) {
	c, r, video, everybody := &m.company, m.sweep.reading, m.sweep.video, m.beat.number%2 == 0
	if m.seat.bound() || m.doing.weight != 1 {
		return
	}
	// A crowd fills the link again where it did. A link that has grown is not full there, and a download fills it anywhere, with losses.
	if r.Full && r.Level.Times(apart) < c.gained && (!r.Dropped || near(r.Level, m.asked)) {
		c.confirm()
	}
	c.gained = 0
	odd := r.Full && !m.narrow() && (r.Level < video || m.habit.carriedOver(r.Level.Times(apart)))
	padded := c.suspected()
	if c.odd = odd || r.Full && m.layer > media.Base && !m.fitsIn(m.layer, r.Level); odd {
		m.suspect(now, g)
	}
	// The link was full on the beat, at less than the video that gets through at other times. There is no need to ask.
	if odd && r.Level.Times(alike) < video && c.tries > 0 {
		// A download drops packets too, and fills the link before any ramp has passed the lowest layer.
		if m.level.repeated() && !r.Dropped && r.Level > m.needs[m.needs.Highest(media.Base)].Wire {
			c.presume(known + 1)
		}
		return
	}
	if !padded {
		return
	}
	if odd && !c.known() {
		c.tries = tries
	}
	if !c.known() && r.Passed == 0 && everybody {
		m.fair = max(m.fair, m.within(r.Level))
		m.next = m.fair
	}
	switch {
	case r.Standing && c.known() && !m.new() && !m.seat.addressed(): // a download, most likely
		c.refute(now, 1)
	case c.signs == certain && random.IntN(recheck) != 0: // not all may ask, or they would not be alone
	case m.seat.alike >= leastStrays: // they take turns, in place of the next ramp
	case everybody && r.Level >= m.edge(m.cap): // with room for all, company is of no consequence
		c.refute(now, 1)
	case r.Full && m.last.number == m.beat.number: // the reading was believed
		const quiet = Period * 3 / 4
		if first, last := max(m.beat.began.Add(quiet), now.Add(wake/2+lead)), m.beat.began.Add(Period+lead); first < last {
			m.askAlone(now, first.Add(time.Duration(random.Int64N(int64(last.Sub(first))))), g)
		}
	}
}

// askAlone repeats the ramp's last stretch by itself, at some time before the next.
func (m *Member) askAlone(now, at units.Instant, g *path.Gauge) {
	const from = 0.9
	level, video := max(m.sweep.reading.Level, m.sweep.video), m.sweep.video
	start := level.Times(from)
	if m.policer.found() {
		start = min(level, m.policer.rate).Times(from)
	}
	if at.Sub(now) < wake/2+lead {
		return
	}
	r := m.beat
	r.began = r.began.Add(at.Sub(r.reaches(start)))
	m.sweep.begin(r, video, start, max(start, video), level, 3*shallow+deviations*g.Noise)
	m.pending, m.solo, m.asked = true, true, level
}

// askedAlone takes the reading off the beat.
func (m *Member) askedAlone(now units.Instant) {
	switch c, r := &m.company, m.sweep.reading; {
	case r.Level > m.asked.Times(apart) && (!r.Full || r.Level > m.asked.Times(alike)):
		if m.seat.addressed() && !m.seat.group.populous() {
			c.confirm()
		} else {
			c.gained = r.Level
		}
	case m.last.number%2 != 0: // the neighbours may have sat that ramp out
	case r.Full && near(r.Level, m.asked):
		c.refute(now, refuted)
	case c.known() && (r.Standing || r.Full): // a link that others fill off the beat is no place for ramps
		c.refute(now, 1)
	}
}

// overshoots reports whether a ramp has gone well past the limit that the viewer found by
// itself, and the picture could not bear the queue that would build until a report stopped it.
func (m *Member) overshoots(now units.Instant, in *Input) bool {
	const well = 1.35 // by then a ramp has built 50 ms of queue
	if m.company.known() || !in.Limited || in.Policed {
		return false
	}
	unnoticed := builds(filled+deviations*in.Gauge.Noise) + in.Gauge.Lag
	return unnoticed > builds(in.Spare/3) && m.sweep.ramp.rate(now) > m.habit.widest.Times(well)
}

// narrow reports whether the link has never carried much more than the lowest layer. Its own keyframes then raise queues enough.
func (m *Member) narrow() bool {
	return m.habit.widest < m.needs[m.needs.Highest(media.Base)].Wire.Times(wide)
}
