package failover

import (
	"slices"

	"github.com/steadycast/steadycast/internal/cluster/placement"
	"github.com/steadycast/steadycast/internal/protocol/control"
	"github.com/steadycast/steadycast/internal/protocol/session"
)

// mostEnlisted bounds a roster, at four times the fleet that we plan for.
const mostEnlisted = 256

// Informant returns the active relay, if its Route is so full that it may have left others out, or else "".
func (ls *Lines) Informant() session.Address {
	if l := ls.Active; l != nil && len(l.Route.Relays) >= control.RouteLength {
		return l.Relay
	}
	return ""
}

// Enlist takes all the cluster's relays. Those that are new come last in the order. Those
// that only an earlier roster named are forgotten, since their addresses may pass to others.
func (ls *Lines) Enlist(relays []session.Address) {
	d := &ls.dialer
	relays = placement.Order(d.request.Camera, relays)
	relays = relays[:min(len(relays), mostEnlisted)]
	d.order = slices.DeleteFunc(d.order, func(c *candidate) bool { return c.enlisted && !c.served && !slices.Contains(relays, c.relay) })
	d.limit += max(0, len(relays)-d.enlisted)
	d.enlisted = max(d.enlisted, len(relays))
	known := len(d.order)
	d.learn(relays)
	for _, c := range d.order[known:] {
		c.enlisted = true
	}
}
