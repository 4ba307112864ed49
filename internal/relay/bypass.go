package relay

import (
	"slices"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/control"
	"github.com/steadycast/steadycast/internal/protocol/media"
)

// thinFor is how long a link between two relays must have had no room for a layer, before viewers go round it.
const thinFor = 2 * time.Second

// bypassThinLink moves viewers to their camera's relay, if the link from there keeps them on a lower layer.
// They must stand by there already, so it has promised them seats. Across regions they would only cross the same link, each with a copy.
func (c *camera) bypassThinLink(now units.Instant) {
	r, m := c.r, &c.move
	if len(c.watchers) == 0 || c.direct(now) == nil || !c.withheld(now) {
		m.roomyAt = now
		return
	}
	if now.Sub(m.roomyAt) < thinFor || c.departing() || !c.movable(now) {
		return
	}
	m.roomyAt = now // so that a crowd is not looked through at every review
	origin := r.describe(now, c.origin(now))
	switch {
	case !origin.Open || origin.Short || origin.Free < c.seated || r.far(origin.Address) || c.seated > r.affordableHandovers():
	case slices.ContainsFunc(c.watchers, func(w *watcher) bool { return w.steered && w.partner != origin.Address }):
	case slices.ContainsFunc(c.watchers, func(w *watcher) bool { return w.steered && w.status().Why == control.RelayLink }):
		c.moveTo(now, origin.Address)
	}
}

func (c *camera) withheld(now units.Instant) bool {
	ladder := c.video.Ladder(now)
	return slices.ContainsFunc(ladder[:], func(r media.Rung) bool { return r.Withheld })
}
