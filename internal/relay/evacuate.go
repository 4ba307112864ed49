package relay

import (
	"slices"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/cluster/health"
	"github.com/steadycast/steadycast/internal/protocol/session"
)

// An impaired relay moves its cameras and viewers to peers that say that they are well and have room. So does one
// that is over its egress limit, or full of other relays' viewers, but only as many as it must.
// Stock clients cannot be moved, and are left alone.

const (
	// An evacuation does not wait for longer than hurriedAim for every client to stand by on its target.
	// A handover needs the old relay to work, so hurriedHandover later it hangs up on the viewers that are left.
	hurriedAim, hurriedHandover = 2500 * time.Millisecond, 2 * time.Second
	// A relay with fewer than leastSample viewers has not measured what one costs.
	leastSample = 16
)

// evacuation is when each target's Spare will count all who have been sent there.
type evacuation map[session.Address]units.Instant

// spareForEvacuees returns how many viewers the relay can take from an impaired one. They may have the seats and CPU that are kept for a failure.
func (r *Relay) spareForEvacuees() int {
	if r.short(true) || r.lowered() > 0 {
		return 0
	}
	spare := r.freeUnderEgress()
	limit := full.cores * float64(r.config.Cores)
	if used, _ := r.cpu(); used > 0 && limit > 0 {
		spare = min(spare, int((limit-used)/used*float64(max(r.seats.taken, leastSample))))
	}
	return max(spare, 0)
}

// evacuees returns how many viewers should leave, and whether cameras should go even if they have none.
func (r *Relay) evacuees(now units.Instant, region health.Region) (viewers int, all bool) {
	cause := r.health.Impaired()
	relieved := cause == health.CPU && !r.health.withdrawn && r.lowered() == 0
	if cause != "" && !relieved && region.MostlyReady() {
		return r.seats.taken, true
	}
	if r.health.Full(now) {
		return max(r.egress.excess, r.health.Excess(r.asPeer(), region)), false
	}
	return r.egress.excess, false
}

func (r *Relay) evacuate(now units.Instant, peers []session.Address, region health.Region) {
	owed, all := r.evacuees(now, region)
	if r.health.report == nil || r.draining() || r.reach.cutOff {
		return
	}
	cameras, counted := r.camerasByName(), r.health.evacuation
	for _, c := range cameras {
		if !c.move.hurried {
			continue
		}
		if all {
			c.hangUpOnStragglers(now)
		}
		if now.Sub(c.move.aimedAt) < aimFor { // whoever is left by then cannot move
			owed, counted[c.move.to] = owed-c.seated, now.Add(r.cluster.Beat()+health.SampleEvery)
		}
	}
	spare := map[session.Address]int{}
	seats, _ := region.Seats(r.asPeer())
	for i, peer := range peers {
		if now >= counted[peer] && r.describe(now, peer).Open {
			spare[peer] = seats[i]
		}
	}
	for _, c := range cameras {
		if (all || owed > 0) && c.evacuable(now) {
			owed -= c.flee(now, peers, spare, owed, all)
		}
	}
}

// evacuable reports whether the camera has clients here that can be told to go, and have not been.
func (c *camera) evacuable(now units.Instant) bool {
	idle := c.move.to == "" && !c.moving(now)
	return idle && c.flowing(now) && (c.steerable(now) || c.hasMovableViewers())
}

// flee starts a move to a relay that has spare seats, takes those off, and returns how many viewers go.
// It prefers where the clients stand by already. If no relay can take them all, or need to, the camera stays with the rest.
func (c *camera) flee(now units.Instant, peers []session.Address, spare map[session.Address]int, owed int, all bool) int {
	viewers := slices.DeleteFunc(slices.Clone(c.watchers), func(w *watcher) bool { return !w.steered || !w.seated })
	going := len(viewers)
	if !all {
		going = min(going, owed)
	}
	to := c.heir(now)
	if len(viewers) > 0 {
		to = viewers[0].partner
	}
	if spare[to] < max(going, 1) {
		to = slices.MaxFunc(append(slices.Clone(peers), to), func(a, b session.Address) int { return spare[a] - spare[b] })
	}
	going = min(going, spare[to])
	whole := going == len(viewers) && (all || going > 0 && !c.hasStockViewers())
	switch {
	case spare[to] > 0 && whole:
		c.moveTo(now, to)
	case going > 0:
		c.moveSome(now, to, viewers[:going])
	default:
		return 0
	}
	c.move.hurried = true
	spare[to] -= going
	return going
}

// overdue reports whether a move is to go ahead without the clients that do not yet stand by on its target.
func (m *move) overdue(now units.Instant) bool { return m.hurried && now.Sub(m.aimedAt) > hurriedAim }

// hangUpOnStragglers closes the sessions of viewers whose handover has not ended, which then take up their standbys.
func (c *camera) hangUpOnStragglers(now units.Instant) {
	if !c.departing() || now.Sub(c.move.wentAt) < hurriedHandover {
		return
	}
	for _, w := range slices.Clone(c.watchers) {
		if w.steered && !w.staying() && c.r.cluster.Usable(w.partner) {
			w.r.close(now, w.id)
		}
	}
}
