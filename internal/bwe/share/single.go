package share

import (
	"math/rand/v2"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/bwe/path"
	"github.com/steadycast/steadycast/internal/bwe/ramp"
	"github.com/steadycast/steadycast/internal/bwe/selector"
	"github.com/steadycast/steadycast/internal/protocol/media"
)

const (
	// noisiest is a busy Wi-Fi network's jitter, with some to spare. No ramp can be read through more.
	noisiest = 6 * time.Millisecond
	// At wellPast times a link's rate, a ramp has built 50 ms of queue.
	wellPast = 1.35
)

// planAsSingle plans the part in a ramp of a viewer who knows of no neighbours. A suspect takes all of it,
// and so does a restless viewer if everybody takes part.
// Anybody else only checks the layer that it has, as it would have had to at some other time.
// When all do that at once, they fill a link that is over 85%.
func (m *Member) planAsSingle(now units.Instant, r ramp.Ramp, in *Input, random *rand.Rand) {
	base, video, g, everybody := m.needs.Highest(media.Base), m.needs[m.layer].Wire, in.Gauge, everybodys(r.Number)
	if everybody && m.shutOut(in) {
		m.suspect(now, g)
	}
	m.ageSuspicion(now)
	from, pads, until, queue := m.rampFrom(), video, m.edge(m.cap), shallow+ramp.Deviations*g.Noise
	switch {
	case now > r.Reaches(from):
		return
	case !m.canRamp(now, in):
		if m.expectedBy != nil && everybody && m.ramps > 1 { // before that, its noise is hardly measured
			m.sharing.rampsLeft = 0
		}
		return
	case m.expectedBy != nil && !everybody:
		return // its crowd may sit this one out
	case m.peers >= leastPeers && !everybody:
		m.repeatInPlaceOfRamp(now, g, random)
		return
	case m.padsThrough():
		if m.layer < m.needs.Highest(m.cap) {
			queue = deep
		}
	case m.misled(now, g), g.Tide.Running && (!everybody || g.Standing > ramp.FullQueue):
		return
	case m.layer == base || !everybody:
		pads = 2 * until // it only watches
	default:
		until = m.needs[m.layer].Stay.From.Times(1 / selector.Share)
		pads, queue = max(video, until.Times(1/ramp.Margin)), queue-shallow+ramp.LeastQueue+time.Millisecond
		r = m.inStep(now, r, from)
	}
	m.part = part{number: r.Number, video: video, weight: 1}
	m.sweep.Begin(r, video, from, pads, until, queue)
	m.pending, m.repeating = true, false
}

// canRamp reports whether the viewer can afford to look for a crowd, and could tell one from its link's own ways.
func (m *Member) canRamp(now units.Instant, in *Input) bool {
	return in.Spare >= rampQueue && in.Gauge.Noise < noisiest && !m.past.radio(now)
}

// overshoots reports whether a ramp has gone well past the limit that the viewer found by
// itself, and the picture could not bear the queue that would build until a report stopped it.
func (m *Member) overshoots(now units.Instant, in *Input) bool {
	if m.sharing.known() || !in.Limited || in.Policed {
		return false
	}
	unnoticed := ramp.Builds(ramp.FullQueue+ramp.Deviations*in.Gauge.Noise) + in.Gauge.Lag
	return unnoticed > ramp.Builds(in.Spare/3) && m.sweep.Ramp.Rate(now) > m.past.widest.Times(wellPast)
}

// outdated reports whether the padding that is due was planned for a layer that the link has since fallen far under.
// It would begin at that layer's rate, and have left seconds of queue before a report could stop it.
func (m *Member) outdated(now units.Instant, in *Input) bool {
	const far = 2
	s := &m.sweep
	return now >= s.PadFrom && !m.sharing.known() && in.Limited && s.Video > max(in.Own, m.needs[m.layer].Wire).Times(far)
}

// weighEvidence takes the reading of a common ramp as evidence for or against there being neighbours.
func (m *Member) weighEvidence(now units.Instant, g *path.Gauge, random *rand.Rand) {
	if m.established() || m.part.weight != 1 {
		m.retestSharing(now, g, random)
		return
	}
	c, r := &m.sharing, m.sweep.Reading
	m.bearOut(r)
	padded, contradicts := c.suspected() && !m.untried(r.Level), m.contradicts(r)
	c.anomalous = contradicts || r.Full && m.layer > media.Base && !m.fitsIn(m.layer, r.Level)
	if contradicts {
		m.suspect(now, g)
	}
	switch underVideo := contradicts && r.Level.Times(ramp.WideMargin) < m.sweep.Video; {
	case underVideo && c.rampsLeft > 0:
		// The video gets through at other times, so there is no need to repeat the ramp. But a download
		// also does that: with losses, or before any ramp has passed the lowest layer.
		if m.level.Repeated() && !r.Dropped && r.Level > m.needs[m.needs.Highest(media.Base)].Wire {
			c.presume(known + 1)
		}
	case padded:
		if contradicts && !c.known() {
			c.rampsLeft = suspicionRamps
		}
		m.test(now, g, random)
	}
}

// untried reports whether the viewer only watched the ramp reach a level, which is well past all that its link has carried.
// A suspicion may arise in such a ramp. The level is then the neighbours', and may neither be repeated nor taken for a share.
// A newcomer has carried little only because it has yet to try more.
func (m *Member) untried(level units.Bitrate) bool {
	return !m.new() && !m.paddedAt(level) && level > max(m.sweep.Video, m.past.widest).Times(wellPast)
}

// paddedAt reports whether the viewer had begun to pad when its ramp reached a level.
func (m *Member) paddedAt(level units.Bitrate) bool {
	return m.sweep.PadFrom <= m.sweep.Ramp.Reaches(level)
}

// test acts on a ramp that the viewer has padded all through.
func (m *Member) test(now units.Instant, g *path.Gauge, random *rand.Rand) {
	c, r, everybody := &m.sharing, m.sweep.Reading, everybodys(m.ramp.Number)
	if !c.known() && everybody { // a suspect may have what would be its share
		share := r.Level
		if r.Passed != 0 { // a policer's bucket let the ramp go past that
			share = min(r.Level.Times(min(r.Passed, 1)), m.policer.Bounds(r.Level).Least)
		}
		m.fair = max(m.fair, m.within(share))
		m.next = m.fair
	}
	switch {
	case r.Standing && c.known() && !m.new() && !m.addressed(): // a download, most likely
		c.refute(now, 1)
	case c.score == certain && random.IntN(recheck) != 0:
	case !everybody && !c.known() && r.Passed != 0:
		// To empty the bucket again takes until the next ramp has begun, and only that one can clear it.
	case m.peers >= leastPeers: // they repeat it in place of the next
	case everybody && min(r.Level, m.policer.Bounds(r.Level).Least) >= m.edge(m.cap): // with room for all, neighbours are of no consequence
		if !m.rationed && !(m.allotted() && m.group.link.Capacity.Full) { // but a stated or known capacity cuts ramps short, so none could ever speak for them
			c.refute(now, 1)
		}
	case r.Full && m.last.number == m.ramp.Number: // the reading was believed
		m.repeatAfterRamp(now, g, random)
	}
}
