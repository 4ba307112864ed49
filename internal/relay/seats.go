package relay

import (
	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/cluster/health"
	"github.com/steadycast/steadycast/internal/protocol/session"
)

// seats counts viewers against the relay's capacity.
//
// A standby takes no seat, but is promised one. Relays rarely fail together,
// so the seats kept free are those of whichever one neighbour has the most
// standbys here, not the sum. With zones, they are those of whichever zone has.
type seats struct {
	taken    int
	standbys int
	backing  backing
}

// backing counts standbys by the relay that they watch from, or by its failure domain.
type backing map[session.Address]int

func (b backing) add(primary session.Address, n int) {
	if b[primary] += n; b[primary] == 0 {
		delete(b, primary)
	}
}

func (b backing) most() (most int) {
	for _, n := range b {
		most = max(most, n)
	}
	return most
}

// free returns how many more viewers the relay can carry at all.
func (r *Relay) free() int { return r.freeFor(false) }

// freeFor is free for viewers who are failing over, or for others.
func (r *Relay) freeFor(failingOver bool) int {
	if r.lendsEgress(failingOver) {
		return r.config.Capacity - r.seats.taken
	}
	return min(r.config.Capacity-r.seats.taken, max(r.egressSeats(), r.vacatedSeats()))
}

// freeUnderEgress returns how many more it can carry with no layer lowered for its egress.
func (r *Relay) freeUnderEgress() int { return min(r.config.Capacity-r.seats.taken, r.egressSeats()) }

// capacity returns how many viewers the relay can carry. It is under Config.Capacity only for want of egress.
func (r *Relay) capacity() int { return r.seats.taken + r.free() }

// room returns how many more viewers it can carry and still keep its promises.
func (r *Relay) room() int {
	if r.lag.behind() || r.reach.cutOff || r.health.Impaired() != "" || r.health.report.Suspicion() == health.Load {
		return 0
	}
	return min(r.freeUnderEgress()-r.seats.backing.most(), r.spare(roomy), r.roomBesideKeptCPU())
}

// sit gives the viewer a seat in place of the promise of one, and reports whether there was one.
func (w *watcher) sit() bool {
	if w.occupy() {
		w.endStandby()
	}
	return w.seated
}

// occupy is sit for a viewer whose video may not start yet. Its camera goes on expecting it.
func (w *watcher) occupy() bool {
	if w.seated {
		return true
	}
	failingOver := w.redialled || w.primary != "" && w.handover == nil
	if w.r.freeFor(failingOver) <= 0 && (w.primary == "" || !w.r.offers.yield()) && !w.takeLentSeat() {
		return false
	}
	w.arrived()
	w.seated = true
	w.countSeat()
	w.r.seats.taken++
	w.r.seated++
	w.camera.seated++
	w.r.seatsChanged()
	return true
}

// standBy promises the viewer a seat if primary fails, and reports whether it may stay.
func (w *watcher) standBy(now units.Instant, primary session.Address) bool {
	w.release()
	w.r.reviewOffers(now)
	s, domain := &w.r.seats, w.r.failureDomain(primary)
	if w.r.seats.backing[domain] >= w.r.free() && !w.r.lastResort(now, primary) {
		return false
	}
	w.primary, w.domain = primary, domain
	s.backing.add(domain, 1)
	w.camera.backing.add(primary, 1)
	s.standbys++
	w.r.seatsChanged()
	return true
}

// release gives up the viewer's seat, or the promise of one.
func (w *watcher) release() {
	w.r.grip.take(0, w, true) // the seat may be wanted for a viewer on another loop
	w.arrived()
	if w.endStandby(); w.seated {
		w.seated = false
		w.uncountSeat()
		w.r.seats.taken--
		w.r.seated--
		w.r.offers.settle(w)
		w.camera.seated--
		w.r.seatsChanged()
	}
}

func (w *watcher) endStandby() {
	if s := &w.r.seats; w.primary != "" {
		s.standbys--
		s.backing.add(w.domain, -1)
		w.camera.backing.add(w.primary, -1)
		w.primary = ""
		w.r.seatsChanged()
	}
}
