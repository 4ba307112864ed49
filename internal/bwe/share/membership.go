package share

import (
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/bwe/ramp"
	"github.com/steadycast/steadycast/internal/protocol/media"
)

const (
	// A member is out of the pool once it has dissented from so many ramps in a row, or from one more if it is proven.
	mostDissents = 2
	// absent is the silence after which a member takes no room: it may well be at another relay.
	absent = 1500 * time.Millisecond
	// handover is how long the relay that a member came from may go on counting it.
	handover = (expiry + 1) * round
)

// membership is a member's place in its Group. Being in one says only that the viewer may be
// behind the group's bottleneck. It shows that it is by reading ramps as most members do.
type membership struct {
	group *Group
	// countedFrom is when the relay that the member came from will have stopped counting it.
	countedFrom units.Instant
	ration

	merging    bool // it has come as a member of another rate group, which read as this one did
	seat       seat
	peers      int  // in a rate group, how many read the last ramp as it did
	dissents   int  // ramps in a row that it did not read as most did
	agreements int  // ramps in which it found the link full where most did
	verified   bool // it has agreed on a ramp that could have told, and has not been excluded since
	agreed     bool // it read the last as most did, and has not lost a layer since
	demoted    bool // it has lost a layer, and needs a ramp to have it back

	jitter time.Duration // its moment within a second in which all change layer
	// trial is a layer above the fair share that the next ramp is to find room for, or Base.
	trial                     media.Layer
	raisedAt, passedOverUntil units.Instant // it last got leftovers, and may next
	demotedAt                 units.Instant
}

// proven reports whether it has been behind the bottleneck beyond doubt. Its path
// cannot change while its address does not, whatever it reports from then on.
func (s *membership) proven() bool { return s.agreements >= ramp.SettledAfter }

func (s *membership) established() bool { return s.verified || s.proven() }

func (s *membership) excluded() bool {
	return s.dissents > mostDissents || s.dissents == mostDissents && !s.proven()
}

// demote says that GCC has taken a layer away.
func (s *membership) demote(now units.Instant) {
	s.agreed, s.demoted, s.demotedAt, s.trial = false, true, now, media.Base
	s.passedOverUntil = max(s.passedOverUntil, now.Add(ramp.Period))
}

// agree says that the member read a ramp as most of its group did. They may have found
// the link full, and the ramp may have been cut short before it could show anything.
func (m *Member) agree(full, conclusive bool) {
	if m.agreed, m.demoted = true, false; conclusive || m.proven() {
		m.dissents, m.verified = 0, true
		if m.sharing.presume(presumed); full {
			m.agreements++
		}
	}
}

// dissent says that it did not.
func (m *Member) dissent() {
	if m.agreed, m.demoted = false, false; !m.established() && (m.group.populous() || m.group.undecided() && m.dissents > 0) {
		m.sharing.doubt(known + 1)
	}
	if m.late && !m.proven() {
		m.dissents++ // it came in on one reading, and has a layer to find
	}
	if m.dissents++; m.excluded() {
		m.verified, m.trial = false, media.Base
	}
}

// present reports whether the viewer is being sent video by this relay, and by no other.
func (m *Member) present(now units.Instant) bool {
	return now >= m.countedFrom && m.receiving(now)
}

// receiving reports whether it is being sent video by this relay, whichever counts it.
func (m *Member) receiving(now units.Instant) bool {
	if m.group != nil && m.group.waking.left(m.heard) {
		return false
	}
	return now.Sub(m.heard) <= absent && m.needs[m.layer].Wire != 0 && m.needs[m.layer].Live
}

// hasChoice reports whether it wants more than the lowest layer. A thumbnail does not, and is like other constant traffic.
func (m *Member) hasChoice() bool { return m.needs.Highest(m.cap) > m.needs.Highest(media.Base) }

// pooled reports whether the member counts in its group's sums.
func (m *Member) pooled() bool {
	return m.sharing.known() && !m.excluded() && !m.download.running && m.hasChoice() && !m.arriving()
}

// allotted reports whether its group chooses its layer. An address is enough for that, unless it may be a carrier's.
func (m *Member) allotted() bool {
	g := m.group
	if g == nil || g.alone || g.link.Outrun || g.undecided() || !m.pooled() {
		return false
	}
	return m.established() || g.share.Least != 0 && !g.byRate && !g.unproven()
}
