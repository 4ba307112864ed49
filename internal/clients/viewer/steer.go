package viewer

import (
	"cmp"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/clients/failover"
	"github.com/steadycast/steadycast/internal/protocol/control"
	"github.com/steadycast/steadycast/internal/protocol/media"
)

const (
	// After this long without video, or the active line's Patience, the lines are probed for up to doubtFor.
	quiet, doubtFor = 120 * time.Millisecond, 3 * time.Second
	// A viewer leaves a relay that has no video after dryFor, if its standby
	// has had some for offeredFor. Both give its own relay time to find the camera.
	dryFor, offeredFor = 450 * time.Millisecond, 130 * time.Millisecond
	// A standby whose Pings are this late is not counted on.
	unanswered = 250 * time.Millisecond
	// A paused picture bears with its relay for this long. It has nothing to lose, and the full link that paused it drops Pongs at random.
	pausedPatience = 3 * time.Second
	// After scoutAfter, a relay that is adrift is not waited for: others are dialled.
	scoutAfter = time.Second
	// For excuseFor after a relay alone was silent, it is told so if it blames the link.
	excuseFor = 1500 * time.Millisecond
	// repeatEvery is how often an activation or a handover is asked for again.
	repeatEvery = 80 * time.Millisecond
	// In a jam an activation is left to the line's own Pings for so long.
	repeatInAJam = time.Second
)

// steer decides whether to leave the active line and which to take next. It
// returns when it must look again; the lines' own Pings wake it too.
func (v *Viewer) steer(now units.Instant) units.Instant {
	if l := v.lines.Active; l != nil && now >= v.lease.due() && (v.playout == nil || v.outclassed(now)) {
		if v.playout != nil || l.Route.Leaving {
			v.lines.Shun(now, l.Relay)
		}
		if v.playout == nil {
			v.lease.pledged = 0 // a relay that is merely slow to say farewell needs its credit for others
		}
		v.remnant.add(now, v.lease)
		v.leave()
		v.lines.Drop(l)
	}
	if v.lines.Active == nil && v.aside != nil {
		return v.waitAside(now)
	}
	if v.lines.Active == nil && !v.takeSpare(now) {
		return units.Never
	}

	l := v.lines.Active
	silent := now.Sub(v.videoAt)
	unexplained := silent >= l.Patience() && silent < doubtFor && l.Pong.Why != control.Suspended && l.Pong.Why != control.Paused
	v.lines.Doubt = v.playout == nil || unexplained || v.offered != 0 || l.Route.Leaving
	next := units.Never
	if due := v.lease.due(); now < due {
		next = due
	}
	if v.playout == nil {
		return next
	}
	if silent < quiet {
		next = min(next, v.videoAt.Add(quiet))
	} else if silent < l.Patience() {
		next = min(next, v.videoAt.Add(l.Patience()))
	}
	v.stretchLease(now, l, silent < quiet)
	v.sendProofAhead(now)
	if silent >= quiet && v.lines.Better(now) != nil {
		v.excuseUntil = now.Add(excuseFor)
	}
	v.escapeDryRelay(now, silent)
	return min(next, v.repeatActivation(now), v.handOver(now))
}

// sendProofAhead gives the standby the proof once video has stopped. Were the
// activation to overtake it, the picture would restart on the base layer.
func (v *Viewer) sendProofAhead(now units.Instant) {
	if standby := v.lines.Standby(); standby != nil && v.proof.foresent < v.videoAt && now.Sub(v.videoAt) >= 2*quiet {
		v.proof.foresent = now
		v.sendProof(standby)
	}
}

// outclassed reports whether a spare line's relay is well, and the active one's is not.
func (v *Viewer) outclassed(now units.Instant) bool {
	patient := v.wish.Paused && v.lines.Active.Late(now) < pausedPatience
	return !patient && v.lines.Better(now) != nil || v.lines.Active.Route.Dry && v.lines.Refuge(now) != nil
}

// takeSpare activates the best spare line, and reports whether there was one.
func (v *Viewer) takeSpare(now units.Instant) bool {
	if h := v.handover; h != nil && v.lines.Line(h.heir.Session) == nil {
		v.abandonHandover(now)
	}
	if h := v.handover; h != nil && h.heir.Fresh(now) {
		v.completeHandover(now)
		return true
	} else if h != nil && h.heir.Late(now) > unanswered && now.Sub(v.videoAt) > quiet {
		v.abandonHandover(now)
	}
	l := cmp.Or(
		v.lines.Spare(func(l *failover.Line) bool { return l.Fresh(now) && hasCamera(l) }),
		v.lines.Spare(func(l *failover.Line) bool { return l.Fresh(now) && !l.Pong.CutOff }),
		v.lines.Spare(func(l *failover.Line) bool { return l.Fresh(now) }),
		v.lines.Spare(func(l *failover.Line) bool { return l.Unconfirmed() && now.Sub(l.Opened) < l.RTT()/2 }),
	)
	if l == nil || v.handover != nil || !v.mayLease(l) {
		return false
	}
	v.epoch++
	v.activate(now, l, v.leaseOn(l))
	return true
}

func hasCamera(l *failover.Line) bool { return l.PongAt != 0 && !l.Pong.Why.CameraSendsNone() }

func (v *Viewer) activate(now units.Instant, l *failover.Line, length time.Duration) {
	v.lease = lease{length: length, pledge: (l.RTT() + betweenPongs).Round(time.Millisecond)}
	v.lease.echo(now, l.Pong)
	l.Grant = control.Ping{Epoch: v.epoch, Echo: l.Pong.Sent, Lease: length, Pledge: v.lease.pledge}
	l.Grant.WayBack = v.gate.WayBack(now)
	v.transit.abroad = v.lines.Abroad(l)
	v.transit.begin(l)
	v.remnant.tell(now, &l.Grant)
	v.lines.Activate(l)
	v.proofAt, v.excuseUntil = now, 0
	v.play(now)
}

// repeatActivation sends the proof ahead of each Ping, until the relay has started.
func (v *Viewer) repeatActivation(now units.Instant) units.Instant {
	l := v.lines.Active
	if v.remnant.tell(now, &l.Grant); v.playout == nil || l.Pong.Epoch == v.epoch {
		return units.Never
	}
	if now >= v.proofAt {
		if v.proofAt = now.Add(repeatEvery); v.lines.Jammed(now) {
			v.proofAt = now.Add(repeatInAJam)
		}
		if v.proof.link != nil || v.proof.proven > 0 {
			// Twice: if only the Ping arrived, the viewer would start from the base layer.
			v.sendProof(l)
			v.sendProof(l)
		} else if l.Terms.Roomy {
			v.lines.Send(l, control.KindProof, control.Proof{Roomy: true})
		}
		l.PingNow()
	}
	return v.proofAt
}

// pong takes the active line's newest Pong, and decides whether to echo it.
func (v *Viewer) pong(now units.Instant, l *failover.Line) {
	v.lease.hear(now, l.Pong)
	if l.Pong.Epoch == control.Farewell {
		v.playout = nil
	}
	if v.playout == nil {
		return
	}
	if v.stats.Why = l.Pong.Why; now < v.excuseUntil && l.Pong.Why == control.Unsteady {
		v.lines.Send(l, control.KindProof, control.Proof{Excused: true})
	}
	if l.Pong.Why != control.Best {
		v.bestSince = now
	}
	v.transit.abroad = v.lines.Abroad(l)
	v.transit.hear(l, v.gate.Transit(now, l.Pong))
	asked, echoed := l.Pong.Echo.Instant(now)
	mayLengthen := echoed && v.handover == nil
	if mayLengthen && v.lease.lengthen(now, now.Sub(asked)) {
		v.regrant(l, v.lease.length)
	}
	if l.Pong.Why == control.NoLease {
		v.lease.stretch.lapsed()
		if mayLengthen && v.lease.tooShortToRevive(now.Sub(asked)) && !v.outclassed(now) {
			v.lease.resize(longestLease)
			v.regrant(l, longestLease)
		}
		// A relay that cannot hear the viewer, or hears it later than the
		// standby does, is left stopped.
		if l.Pong.Echo == 0 || v.outclassed(now) {
			return
		}
		if !v.lines.Jammed(now) {
			l.PingNow()
		}
	}
	v.lease.echo(now, l.Pong)
	l.Grant.Echo = l.Pong.Sent
}

// regrant changes the active line's lease, which is fixed for an epoch.
func (v *Viewer) regrant(l *failover.Line, length time.Duration) {
	v.epoch++
	l.Grant.Epoch, l.Grant.Lease = v.epoch, length
}

// escapeDryRelay leaves a relay that answers but has lost the camera, for one that has it.
func (v *Viewer) escapeDryRelay(now units.Instant, silent time.Duration) {
	route := v.lines.Active.Route
	if refuge := v.lines.Refuge(now); route.Dry && refuge != nil {
		v.leaveFor(now, refuge)
		return
	}
	offer := v.lines.Spare(func(l *failover.Line) bool { return hasCamera(l) && l.Late(now) < unanswered })
	v.lines.Scout = route.Adrift && offer == nil && scouting(silent)
	switch {
	case !route.Dry || silent < quiet || offer == nil:
		v.offered = 0
	case v.offered == 0:
		v.offered, v.lines.Doubt = now, true // or the line would be closed as a second standby
	case !offer.Fresh(now):
	case offer.Pong.CutOff && !route.CutOff && now.Sub(v.offered) < scoutAfter: // the camera is about to leave it, and this relay can then pull it
	case silent >= scoutAfter,
		v.stats.Layer == media.NoLayer && route.Adrift && silent >= dryFor,
		now.Sub(v.offered) >= offeredFor && (silent >= dryFor || v.stats.Layer == media.NoLayer):
		v.leaveFor(now, offer)
	}
}

// scouting reports whether other relays are dialled, so long into a silence: all the time at first, and then
// a third of it. The camera may yet turn up, but if it has gone, its viewers must not keep up a stream of offers.
func scouting(silent time.Duration) bool {
	return silent >= scoutAfter && (silent < scoutAfter+doubtFor || silent%doubtFor < scoutAfter)
}

// leaveFor says farewell. A handover to that very line is completed by it.
func (v *Viewer) leaveFor(now units.Instant, l *failover.Line) {
	if v.handover != nil && v.handover.heir != l {
		v.abandonHandover(now)
	}
	v.sayFarewell()
}

// sayFarewell asks the active relay to stop. The line is dropped when it has.
func (v *Viewer) sayFarewell() {
	if l := v.lines.Active; l != nil {
		v.playout = nil
		l.Grant.Epoch = control.Farewell
		l.PingNow()
	}
}

// leave forgets the active line, whose relay has stopped.
func (v *Viewer) leave() {
	if v.lines.Active.Terms.WebSocket {
		v.proof.broke(v.videoAt)
	}
	if v.stats.Layer >= 0 {
		v.stats.Failovers++
	}
	v.playout, v.offered = nil, 0
	v.lines.Scout = false
}
