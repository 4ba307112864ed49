package share

import (
	"time"

	"github.com/steadycast/steadycast/internal/media"
	"github.com/steadycast/steadycast/internal/units"
)

const (
	// passedOver is how long leftovers go to others, after a viewer has failed its trial
	// or had to give some back. So nobody takes turns.
	passedOver = time.Minute
	// A member is out of the pool once it has not read so many ramps in a row as most did.
	strikes = 2
	// A newcomer has so many ramps in which to find its layer, at whatever moment.
	settlingRamps = 5
	// absent is the silence after which a member takes no room: it may well be at another relay.
	absent = 1500 * time.Millisecond
)

// seat is a member's place in its Group.
type seat struct {
	group  *Group
	jitter time.Duration // its moment within a second in which all change layer
	// counted is when the relay that the member came from will have stopped counting it.
	counted units.Instant

	alike   int  // how many strays read the last ramp as it did
	strikes int  // ramps in a row that it did not read as most did
	proofs  int  // ramps in which it found the link full where most did
	shared  bool // the last that counted was one of those
	fresh   bool // it read the last as most did, and has not lost a layer since
	waits   bool // it has lost a layer, and needs a ramp to have it back

	// trial is a layer above the fair share that the next ramp is to find room for, or Base.
	trial            media.Layer
	since, restUntil units.Instant // it last got leftovers, and may next
}

// bound reports whether it has been behind the bottleneck beyond doubt. Its path
// cannot change while its address does not, whatever it reports from then on.
func (s *seat) bound() bool { return s.shared || s.proven() }

func (s *seat) proven() bool { return s.proofs >= settledAfter }

func (s *seat) out() bool { return s.strikes > strikes || s.strikes == strikes && !s.proven() }

// lose says that GCC has taken a layer away.
func (s *seat) lose(now units.Instant) {
	s.fresh, s.waits, s.trial, s.restUntil = false, true, media.Base, max(s.restUntil, now.Add(Period))
}

// agree takes whether the member read a ramp as most of its group did, whether they found the link full, and
// whether the ramp went far enough to tell.
func (m *Member) agree(agreed, full, telling bool) {
	s := &m.seat
	switch s.fresh, s.waits = agreed, false; {
	case !agreed:
		if s.group.populous() && !s.bound() {
			m.company.doubt(known + 1)
		}
		if s.strikes++; s.out() {
			s.shared, s.trial = false, media.Base
		}
	case telling || s.proven():
		s.strikes, s.shared = 0, true
		if m.company.presume(presumed); full {
			s.proofs++
		}
	}
}

// pooled reports whether the member is taken to be behind its group's bottleneck, and ramps can measure that.
func (m *Member) pooled() bool {
	return m.company.known() && !m.seat.out() && !m.besideTCP && m.hasChoice() && !m.arriving()
}

// hasChoice reports whether it wants more than the lowest layer. A thumbnail does not, and is like other constant traffic.
func (m *Member) hasChoice() bool { return m.needs.Highest(m.cap) > m.needs.Highest(media.Base) }

// governed reports whether its group chooses its layer.
func (m *Member) governed() bool {
	g := m.seat.group
	return g != nil && !g.alone && m.pooled() && (g.share.least != 0 && !g.strays && !g.unproven() || m.seat.bound())
}

func (m *Member) present(now units.Instant) bool {
	return now >= m.seat.counted && now.Sub(m.heard) <= absent && m.needs[m.layer].Wire != 0 && m.needs[m.layer].Live
}

func (m *Member) settling() bool { return m.ramps <= settlingRamps && m.seat.counted == 0 }

// planned returns the layer that room is kept for, given the fair share.
func (m *Member) planned(share units.Bitrate) media.Layer {
	return min(max(m.next, m.seat.trial, m.within(share)), m.cap)
}

// padsFor returns the layer that a ramp is to find room for. If GCC has just taken one away, the fair share may be out of date.
func (m *Member) padsFor(share units.Bitrate) media.Layer {
	if m.seat.waits {
		return m.layer
	}
	return max(m.layer, m.planned(share))
}

// tries returns the step that the member has been promised out of the leftovers, and has yet to take.
func (m *Member) tries(share units.Bitrate) (claim, bool) {
	l, has := m.planned(share), max(m.fair, m.within(share))
	return claim{1, m.edge(l) - m.edge(has)}, l > has
}

// holds returns the step by which its layer is over the fair share.
func (m *Member) holds(share units.Bitrate) (claim, bool) {
	below := m.needs.Highest(max(m.next-1, media.Base))
	return claim{1, m.edge(m.next) - m.edge(below)}, below < m.next && m.next <= m.cap && !m.fitsIn(m.next, share)
}

// wants returns the step to its next layer, if leftovers may go to that now.
func (m *Member) wants(now units.Instant, share units.Bitrate) (claim, bool) {
	l := m.needs.Above(m.next)
	if l == media.NoLayer || l > m.cap || m.planned(share) != m.next || !m.seat.fresh || now < m.seat.restUntil || m.needs[l].Climb.From == 0 {
		return claim{}, false
	}
	return claim{1, m.edge(l) - m.edge(m.next)}, true
}
