package relay

import (
	"slices"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/cluster/placement"
)

// A viewer that needs its seat asks within heldFor of its session's opening. One that is only looking for its camera does not.
const heldFor = 500 * time.Millisecond

// refuges is the relay's plan for the loss of a region that would crowd another. journal/decisions/cluster/a-region-lost.md has the trials.
type refuges struct {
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
	for _, c := range r.cameras {
		c.plannedRefuge = ""
	}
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
	r.planRefuges(fleet)
}

// planRefuges gives each camera the relay in another region for its clients. They are laid from 0 to 1 in the order
// of their cameras' names, and each camera goes by the middle of its stretch. This relay is the last of fleet.
func (r *Relay) planRefuges(fleet placement.Fleet) {
	const publisher = 0.1 // of a viewer, so that cameras which nobody watches are spread too
	refuges := fleet.Refuges(fleet[len(fleet)-1])
	if !refuges.Any() {
		return
	}
	cameras, total, before := r.camerasByName(), 0.0, 0.0
	for _, c := range cameras {
		total += float64(c.seated) + publisher
	}
	for _, c := range cameras {
		clients := float64(c.seated) + publisher
		c.plannedRefuge = refuges.Planned(r.regionsFor(c.name), (before+clients/2)/total).Address
		before += clients
	}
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
	} else if w.r.postpones(&w.Task, w) {
		return units.Never
	}
	w.held = false
	if w.seated && w.handover == nil {
		w.release()
	}
	return units.Never
}
