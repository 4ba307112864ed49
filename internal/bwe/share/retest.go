package share

import (
	"math/rand/v2"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/bwe/path"
	"github.com/steadycast/steadycast/internal/bwe/ramp"
)

// A bottleneck may be shared only for a while, as a busy host is. The rate group that it has made can outlast it:
// those with leftovers fill their own links, the rest stop at their edges, and that is just how a full fair queue reads.
// So a member repeats such a ramp by itself, as it did before it was established.

// retest is what that takes.
type retest struct {
	running bool          // the ramp that it is repeating is this test
	carried units.Bitrate // by the link in the last one
}

// retestSharing repeats a ramp that has filled the link, if that has never carried more.
func (m *Member) retestSharing(now units.Instant, g *path.Gauge, random *rand.Rand) {
	group, r := m.group, m.sweep.Reading
	switch {
	case !m.allotted(), !group.byRate, group.link.FIFO > 0, group.link.Policed:
	case m.part.weight < ramp.WideMargin, !r.Full: // any ramp will do, since a group takes part in each as one
	case r.Level.Times(ramp.WideMargin) < m.past.widest, r.Level.Times(ramp.Margin) < m.retest.carried:
	case random.IntN(max(m.peers, 1)) < repeaters:
		m.repeatAfterRamp(now, g, random)
		m.retest.running = m.pending
	}
}

// retested takes that reading. A link that is no roomier while the others rest is the member's own.
func (m *Member) retested(now units.Instant) {
	r := m.sweep.Reading
	if m.retest.running, m.retest.carried = false, r.Level; r.Full && ramp.Same(r.Level, m.compared) {
		m.provePrivate(now, r.Level)
		m.group.desert(m.ramp.Number, m.peers)
	}
}

// desert takes the news that a member whose reading the capacity rested on was reading its own link.
// When several were, or all who read alike, the group starts afresh, and all pad alike.
// Its other relays follow the one that has seen most ramps.
func (g *Group) desert(number int64, peers int) {
	if g == nil || !g.byRate {
		return
	}
	if number != g.desertedIn {
		g.desertedIn, g.deserters = number, 0
	}
	if g.deserters++; g.deserters == min(peers, leastPeers) {
		g.link = bottleneck{Ramps: g.link.Ramps + 2, Disputed: true}
	}
}
