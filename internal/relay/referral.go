package relay

import (
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/cluster/placement"
	"github.com/steadycast/steadycast/internal/protocol/control"
	"github.com/steadycast/steadycast/internal/protocol/session"
)

// suspectFor is how long the beats of a zone that has failed may still be believed.
const suspectFor = 4 * time.Second

// exodus is where viewers last failed over from. Its relays still seem to have room, when those that took them in have none.
type exodus struct {
	domain session.Address
	until  units.Instant
}

// referrals returns the relays that a viewer should try when this one, which has a zone, turns it away. Its own region comes first
// wherever the camera was last heard of, since the viewer may be here because that region has just failed.
func (r *Relay) referrals(now units.Instant, name string) []session.Address {
	others := r.fleet(now, without(r.order(name), r.config.Address))
	seats := others.Near(r.config.Zone).Shuffled(r.config.Rand).Seats()
	if r.spare(roomy) > 0 { // see placement.Fleet.Seat
		seats = append(seats, others.Seats()...)
	}
	if now < r.exodus.until {
		seats = append(seats.Near(r.config.Zone).Where(func(p placement.Relay) bool { return r.failureDomain(p.Address) != r.exodus.domain }), seats...)
	}
	relays := firstDistinct(routeLength, r.config.Address, append(seats.Addresses(), r.peerByChance(now)))
	if len(relays) > 0 {
		r.cluster.Promise(relays[0])
	}
	return relays
}

// claimSeat seats a viewer at its first request for video, and reports whether it could.
func (w *watcher) claimSeat(now units.Instant) bool {
	w.held = false
	if w.primary != "" {
		w.r.exodus = exodus{w.domain, now.Add(suspectFor)}
	}
	if !w.seated && w.occupy() && w.r.free() == 0 {
		w.r.cluster.Announce(now) // or peers would refer viewers here until the next beat
	}
	return w.seated
}

// turnAway closes the session of a viewer that has asked for video and has no seat, and tells it where to look.
func (w *watcher) turnAway(now units.Instant) {
	w.r.send(w.id, control.KindRoute, control.Route{Relays: w.r.referrals(now, w.camera.name)})
	w.refuse(now)
}
