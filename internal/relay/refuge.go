package relay

import (
	"maps"
	"slices"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/cluster/placement"
	"github.com/steadycast/steadycast/internal/protocol/session"
)

// A viewer that needs its seat asks within heldFor of its session's opening. One that is only looking for its camera does not.
const heldFor = 500 * time.Millisecond

// refuges is the relay's plan for the loss of a region that would crowd another. journal/decisions/cluster/a-region-lost.md has the trials.
type refuges struct {
	among   map[string]float64 // where each camera's viewers are among the relay's, from 0 to 1; nil until that is asked
	chosen  map[string]session.Address
	crowded bool          // this region would be, if some other were lost
	downAt  units.Instant // when some region last had no relay open
}

// unsettled reports whether a region is down, or has just come back. Loads are then about to move, and are no ground for a plan.
func (p *refuges) unsettled(now units.Instant) bool {
	return p.downAt != 0 && now.Sub(p.downAt) < calmFor
}

// reviewRefuges starts the plan afresh, so that it follows the relays' loads. Each change costs a camera's clients a Route.
func (r *Relay) reviewRefuges(now units.Instant) {
	plan := &r.refuges
	plan.among, plan.chosen = nil, nil
	if !r.regional() {
		plan.crowded = false
		return
	}
	fleet := r.fleet(now, append(r.Peers(), r.config.Address))
	for _, region := range r.regions.nearest {
		if !slices.ContainsFunc(fleet, func(p placement.Relay) bool { return p.Open && p.Zone.Region() == region }) && region != "" {
			plan.downAt = now
		}
	}
	if plan.unsettled(now) {
		return
	}
	plan.crowded = slices.ContainsFunc(r.regions.nearest, func(region string) bool {
		zone := placement.Zone(region)
		return !zone.Near(r.config.Zone) && fleet.Crowds(zone, r.config.Zone)
	})
}

// plannedRefuge returns the relay in another region for a camera's clients, or "" to leave that to the hash. fleet is in the camera's order.
func (c *camera) plannedRefuge(now units.Instant, self placement.Relay, fleet placement.Fleet) session.Address {
	r, plan := c.r, &c.r.refuges
	if !r.regional() || plan.unsettled(now) {
		return ""
	}
	if plan.among == nil {
		plan.among, plan.chosen = r.lineUpCameras(), map[string]session.Address{}
	}
	if refuge, known := plan.chosen[c.name]; !known || refuge != "" && !r.describe(now, refuge).Open {
		plan.chosen[c.name] = fleet.PlannedRefuge(self, plan.among[c.name]).Address
	}
	return plan.chosen[c.name]
}

// lineUpCameras returns the middle of each camera's stretch, if the relay's clients are laid from 0 to 1 in the order of their cameras' names.
func (r *Relay) lineUpCameras() map[string]float64 {
	const publisher = 0.1 // of a viewer, so that cameras which nobody watches are spread too
	among, total := make(map[string]float64, len(r.cameras)), 0.0
	for _, name := range slices.Sorted(maps.Keys(r.cameras)) {
		clients := float64(r.cameras[name].seated) + publisher
		among[name], total = total+clients/2, total+clients
	}
	for name := range among {
		among[name] /= total
	}
	return among
}

// holdSeat reserves a seat for a viewer that insists, where a region's loss would crowd this one. Nobody has kept seats for
// that. Once all are held, the next viewer is refused at its offer, and not after a whole handshake from so far away.
func (w *watcher) holdSeat(now units.Instant) {
	if !w.r.refuges.crowded {
		return
	}
	w.reserve(now)
	w.held = w.seated
	w.camera.reviewIfUnsupplied(now)
	if w.held && w.r.free() == 0 {
		w.r.cluster.Announce(now) // or peers would refer viewers here until the next beat
	}
}

// reviewHeldSeat gives up a seat that the viewer has not asked for, and returns when to call it again.
func (w *watcher) reviewHeldSeat(now units.Instant) units.Instant {
	if !w.held || w.openedAt == 0 {
		return units.Never
	}
	if due := w.openedAt.Add(heldFor); now < due {
		return due
	}
	w.held = false
	if w.seated && w.handover == nil {
		w.release()
	}
	return units.Never
}
