package failover

import (
	"cmp"
	"slices"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/control"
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

// doubtsRegion reports whether a race's second dial follows its first at once. The active line and the standby have fallen silent
// together, though they lead to two zones. So the first dial, to a third, may well be in vain, and the next is to another region.
func (d *dialer) doubtsRegion(now units.Instant) bool {
	return d.raced == 1 && d.bothSilent && now >= d.jam.until
}

// wayOut returns a relay that the viewer has only learnt of, for every other dial of a change of cameras once two hang, or else nil.
// Those that it was given come first, to keep it in its region. If that has failed, to try them all would take many seconds.
func (d *dialer) wayOut(now units.Instant) (best *candidate) {
	if n := len(d.pending); !d.regional || n < 2 || !d.pending[n-1].to.given {
		return nil
	}
	if !d.joining && slices.ContainsFunc(d.order[:min(len(d.order), control.RouteLength)], func(c *candidate) bool { return !c.given }) {
		return nil // a Route has come since, and names one
	}
	for _, c := range d.order {
		if !c.given && now >= c.notBefore && (best == nil || c.dialled < best.dialled) {
			best = c
		}
	}
	return best
}
