package cluster

import (
	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/session"
)

// Meet counts a relay that has proved that it is of this cluster, unless it is known already.
// A Node that was started alone, with no Config.Ask, puts its questions to ask from then on.
func (n *Node) Meet(now units.Instant, relay session.Address, ask func(Question)) {
	if n.config.Ask == nil {
		n.config.Ask, n.joining = ask, true
	}
	// Its request may have waited through a pause and a removal, so any other record of it counts as later.
	if n.Standing(relay) == "" {
		n.Merge(now, now, []Record{{Address: relay, Standing: Member, AgeMs: oldestRecord.Milliseconds()}})
	}
}
