package share

import (
	"time"

	"github.com/steadycast/steadycast/internal/media"
	"github.com/steadycast/steadycast/internal/units"
)

const (
	// A ramp goes so far past an edge that a link which ends there would show this queue, or
	// at least empty the deepest bucket (Flach et al., SIGCOMM 2016).
	shallow, deep = 12 * time.Millisecond, 550 * time.Millisecond
	// A policer whose rate is known has its bucket emptied again only by one ramp in so many.
	redrain = 16
	// A witness pads to so much of the ramp. Behind a fair queue it then meets no delay when the others do.
	lighter = 0.75
)

// plan decides what part to take in a ramp that has just begun.
func (m *Member) plan(now units.Instant, r ramp, in *Input) {
	if r.number == m.beat.number && m.beat != (ramp{}) {
		return
	}
	m.beat = r
	if m.ramps++; !m.company.known() {
		m.scout(now, r, in)
		return
	}
	video := m.needs[m.layer].Wire
	from, pads, until, queue := m.needs[m.needs.Highest(media.Base)].Wire, video, m.edge(m.cap), shallow+deviations*in.Gauge.Noise
	if now > r.reaches(from) || m.sitsOut(now) || !m.takesPart() {
		return
	}
	m.doing = part{number: r.number, video: video, weight: 1}

	switch s := &m.seat; {
	case s.headroom != 0 && (!s.policed || r.number%redrain != 0):
		until = min(until, m.fairEdge().Times(max(s.headroom, 1)))
	case s.policed || m.policer.found() || m.level.full || m.fair < m.needs.Highest(m.cap):
		queue = deep
	}

	// One who has leftovers pads in proportion to them. The ramp then passes the fair
	// layer's edge exactly if all the layers together are within 85%.
	switch s := &m.seat; {
	case s.extra > m.fair:
		m.doing.extra, m.doing.weight = s.extra, max(1, float64(m.edge(s.extra))/float64(max(m.fairEdge(), s.edge)))
	case s.witness == r.number:
		m.doing.weight = lighter
	}
	w := m.doing.weight
	m.sweep.begin(r.times(w), video, from.Times(w), max(pads, from.Times(w)), until.Times(w), queue)
	m.pending, m.solo = true, false
}

// takesPart reports whether the member has a use for the newest ramp. Everybody takes
// part in every second one, and those whose share is in doubt in the rest.
func (m *Member) takesPart() bool {
	switch n := m.beat.number; {
	case m.seat.shared:
		return n%2 == 0 || m.seat.doubt
	case m.unsure(), m.short > 0 && m.fair > media.Base:
		return true
	case m.policer.found(): // each ramp costs video packets
		return n%4 == 0
	default:
		return n%2 == 0
	}
}

func (m *Member) unsure() bool { return !m.company.known() || !m.level.sure() || m.short > 0 }

// fairEdge returns the edge of the fair layer, or of the one that the group's sums are about to make it.
func (m *Member) fairEdge() units.Bitrate { return m.edge(max(m.fair, m.within(m.seat.least))) }
