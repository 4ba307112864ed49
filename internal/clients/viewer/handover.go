package viewer

import (
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/clients/failover"
	"github.com/steadycast/steadycast/internal/protocol/control"
	"github.com/steadycast/steadycast/internal/protocol/media"
)

// handover is a move from a relay that is leaving, without a gap in the picture.
// The viewer grants its heir a lease that starts when the old relay says so.
type handover struct {
	control.Handover
	heir      *failover.Line
	ready     bool // the heir has the camera
	sendAt    units.Instant
	notBefore units.Instant // when its subflows should be open
	lease     lease
}

// handOver keeps a handover going while the active relay is leaving.
func (v *Viewer) handOver(now units.Instant) units.Instant {
	l := v.lines.Active
	if v.playout != nil && v.aside != nil {
		return v.askToRelease(now)
	}
	if v.playout == nil || !l.Route.Leaving {
		return units.Never
	}
	if h := v.handover; h != nil && (v.lines.Line(h.heir.Session) == nil || h.heir.Late(now) > dryFor) {
		v.abandonHandover(now)
	}
	if v.handover == nil && !v.beginHandover(now) {
		return units.Never
	}
	h := v.handover
	if now >= h.sendAt {
		v.askHeir(now, max(v.stats.Layer, media.Base))
		if h.ready && h.heir.Fresh(now) && now >= h.notBefore {
			v.lines.Send(l, control.KindHandover, h.Handover)
		}
	}
	return h.sendAt
}

// askHeir has the heir get a layer ready, and renews the lease that it will start on.
func (v *Viewer) askHeir(now units.Instant, layer media.Layer) {
	h := v.handover
	h.sendAt = now.Add(repeatEvery)
	h.Echo, h.Layer = h.heir.Pong.Sent, layer
	h.lease.echo(now, h.heir.Pong)
	v.sendProof(h.heir)
	v.lines.Send(h.heir, control.KindHandover, h.Handover)
}

func (v *Viewer) beginHandover(now units.Instant) bool {
	heir := v.lines.Spare(func(l *failover.Line) bool { return l.Fresh(now) })
	if heir == nil || now < v.remnant.ends || !v.mayLease(heir) {
		return false
	}
	if v.stats.Layer == media.NoLayer || now.Sub(v.videoAt) > dryFor {
		v.sayFarewell() // there is no picture to keep
		return false
	}
	v.handover = v.newHandover(now, heir)
	return true
}

func (v *Viewer) newHandover(now units.Instant, heir *failover.Line) *handover {
	length := v.leaseOn(heir)
	return &handover{heir: heir, lease: lease{length: length}, notBefore: now.Add(v.subflows.opening(heir)), Handover: control.Handover{
		Ticket: v.config.Rand.Uint32(), To: heir.Name(), Epoch: v.epoch + 1, LeaseMs: int(length / time.Millisecond),
	}}
}

// completeHandover switches to the heir, once the old relay has stopped.
func (v *Viewer) completeHandover(now units.Instant) {
	h := v.handover
	v.handover = nil
	if old := v.lines.Active; old != nil {
		v.leave()
		v.lines.Shun(now, old.Relay)
		v.lines.Drop(old)
	}
	v.epoch = h.Epoch
	v.activate(now, h.heir, h.lease.length)
}

// abandonHandover gives up on the heir, which may yet start and must be waited out.
func (v *Viewer) abandonHandover(now units.Instant) {
	if h := v.handover; h != nil {
		v.handover = nil
		v.remnant.add(now, h.lease)
		if v.lines.Line(h.heir.Session) != nil {
			v.lines.Drop(h.heir)
		}
	}
}
