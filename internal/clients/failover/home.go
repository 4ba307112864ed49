package failover

import (
	"cmp"
	"time"

	"github.com/steadycast/steadycast/internal/protocol/session"
)

// anotherRegion is by how much a round trip must have grown, for a relay to be taken to be in one.
const anotherRegion = 30 * time.Millisecond

// home is the nearest relay that a viewer has watched from, if the cluster has several regions. Relays
// can tell that a fault has brought them a viewer from afar, but only the viewer knows from where.
type home struct {
	relay session.Address
	trip  time.Duration
	left  bool // it has watched from another region since
}

// Abroad reports whether a line leads to another region than the viewer's own.
func (ls *Lines) Abroad(l *Line) bool {
	return ls.home.relay != "" && cmp.Or(l.quickest, l.RTT()) > ls.home.trip+anotherRegion
}

// reviewHome takes the round trip of the active line.
func (ls *Lines) reviewHome() {
	h, l := &ls.home, ls.Active
	if l == nil || l.quickest == 0 || !ls.dialer.regional || ls.dialer.request.Role != session.Watch {
		return
	}
	if h.left = h.left || ls.Abroad(l); h.relay == "" || l.quickest < h.trip {
		h.relay, h.trip = l.Name(), l.quickest
	}
}

// told returns what a Standing says of it.
func (h *home) told() session.Address {
	if !h.left {
		return ""
	}
	return h.relay
}
