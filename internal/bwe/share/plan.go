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
	// A ramp goes so far past an edge that a link which ends there would show this queue, or
	// at least empty the deepest bucket (Flach et al., SIGCOMM 2016).
	shallow, deep = 12 * time.Millisecond, 550 * time.Millisecond
	// A policer whose rate is known has its bucket emptied again only by one ramp in so many.
	redrain = 16
	// A witness pads to so much of the ramp. Behind a fair queue it then meets no delay when the others do.
	lighter = 0.75
	// noisiest is a busy Wi-Fi network's jitter, with some to spare. A mobile one has more.
	noisiest = 6 * time.Millisecond
)

// plan decides what part to take in a ramp that has just begun.
func (m *Member) plan(now units.Instant, r ramp, in *Input) {
	if r.number == m.beat.number && m.beat != (ramp{}) {
		return
	}
	m.beat = r
	base, video := m.needs.Highest(media.Base), m.needs[m.layer].Wire
	from, pads, until, queue := m.needs[base].Wire, video, m.edge(m.cap), shallow+deviations*in.Gauge.Noise
	// A newcomer who is left on the lowest layer may have neighbours who are content. Its ramps show it to them.
	if m.ramps++; m.ramps > 1 && m.ramps < 4 && r.number%2 == 0 && m.layer == base && m.within(in.Own) == base {
		m.company.filled(now, video.Times(wide))
	}
	if now > r.reaches(from) || m.sitsOut(now) || !m.takesPart(in) {
		return
	}
	m.doing = part{number: r.number, video: video, weight: 1}

	// A viewer who suspects no neighbours checks only the layer that it has, and on the lowest it only
	// watches. That is enough to fill a link that is over 85%.
	switch s := &m.seat; {
	case !m.company.suspected() && m.layer == base:
		pads = 2 * until
	case !m.company.suspected():
		until = m.needs[m.layer].Stay.From.Times(1 / selector.Share)
		pads, queue = max(video, until.Times(1/apart)), queue-shallow+telling+time.Millisecond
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
func (m *Member) takesPart(in *Input) bool {
	switch n, g := m.beat.number, in.Gauge; {
	case !m.company.known() && in.Spare < wakeDepth:
		return false // it cannot afford to look for a crowd
	case !m.company.known() && (g.Noise >= noisiest || g.Tide.Running):
		return false // it could not tell one from its link's own ways
	case m.seat.shared:
		return n%2 == 0 || m.seat.doubt
	case m.company.suspected() && m.unsure(), m.short > 0 && m.fair > media.Base:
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
