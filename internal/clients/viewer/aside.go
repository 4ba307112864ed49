package viewer

import (
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/clients/failover"
	"github.com/steadycast/steadycast/internal/protocol/control"
	"github.com/steadycast/steadycast/internal/protocol/media"
)

// Two Viewers may serve one screen from relays that do not trust each other, such as an edge's and the cluster's.
// One of them stands aside at any time: it keeps its sessions, and activates none. They change places by a handover
// in which the program carries the Release, since the two relays have no session of their own.

// releasePatience is how long a keyframe is waited for. It outlasts a stock encoder's usual 2 s. An older relay never stops for one.
const releasePatience = 2500 * time.Millisecond

// Baton is what a Viewer that has stood aside hands to the one that takes over.
type Baton struct {
	// Wait is for how long its relays may still send.
	Wait time.Duration

	release *control.Release // if its relay stopped just before a keyframe
	proof   *proof
}

// aside is the state of a Viewer that stands aside, or is about to.
type aside struct {
	stopped func() // called once it has left its relay

	// The relay is asked to stop before a keyframe, until it has or the deadline has come.
	ticket           uint32
	sendAt, deadline units.Instant
	release          *control.Release

	wanted media.Layer // that a relay is to get ready, or NoLayer
}

// StandAside has the Viewer leave its relay at once, and take no other until TakeOver. Call Advance after it.
func (v *Viewer) StandAside(now units.Instant) {
	v.abandonHandover(now)
	v.aside = &aside{wanted: media.NoLayer}
	v.sayFarewell()
}

// StandAsideAtKeyframe is StandAside for a picture that another Viewer is to carry on. It calls stopped,
// from Advance, when the Baton is to be passed. Call Advance after it.
func (v *Viewer) StandAsideAtKeyframe(now units.Instant, stopped func()) {
	v.abandonHandover(now)
	v.aside = &aside{stopped: stopped, ticket: v.config.Rand.Uint32(), deadline: now.Add(releasePatience), wanted: media.NoLayer}
}

// Baton is for a Viewer that stands aside, or whose shell has ended.
func (v *Viewer) Baton(now units.Instant) Baton {
	left, proved := v.remnant, v.proof
	if v.lines.Active != nil {
		left.add(now, v.lease)
	}
	b := Baton{Wait: max(left.ends.Sub(now), 0), proof: &proved}
	if v.aside != nil {
		b.release = v.aside.release
	}
	if b.release != nil && !proved.frozen(now) { // the gate may still hold the last frames before that keyframe
		proved.stamp = b.release.Keyframe.Add(-proved.interval)
	}
	return b
}

// Prepare has a Viewer that stands aside get a relay to fetch a layer, and reports whether one has the camera. Call Advance after it.
func (v *Viewer) Prepare(now units.Instant, layer media.Layer) (ready bool) {
	if v.aside == nil {
		return false
	}
	v.aside.wanted = max(layer, media.Base)
	return v.handover != nil && v.handover.ready && v.handover.heir.Fresh(now)
}

// TakeOver has the Viewer watch, where another has left off. Call Advance after it.
func (v *Viewer) TakeOver(now units.Instant, b Baton) {
	v.aside = nil
	if ends := now.Add(b.Wait); b.Wait > 0 {
		v.remnant = remnant{ends: max(v.remnant.ends, ends)}
	}
	if b.proof != nil {
		v.proof = *b.proof
	}
	if h := v.handover; h != nil && b.release != nil && now >= v.remnant.ends {
		v.sendProof(h.heir)
		v.lines.Send(h.heir, control.KindRelease, control.Release{Ticket: h.Ticket, Layer: b.release.Layer, Keyframe: b.release.Keyframe})
	}
}

// askToRelease keeps asking the active relay to stop before a keyframe, and returns when it next will.
func (v *Viewer) askToRelease(now units.Instant) units.Instant {
	a := v.aside
	if now >= a.deadline || v.stats.Layer == media.NoLayer || now.Sub(v.videoAt) > dryFor {
		v.sayFarewell() // there is no keyframe to wait for, or no picture to keep
		return now
	}
	if now >= a.sendAt {
		a.sendAt = now.Add(repeatEvery)
		v.lines.Send(v.lines.Active, control.KindHandover, control.Handover{Ticket: a.ticket, Layer: v.stats.Layer})
	}
	return a.sendAt
}

// hearRelease takes the active relay's word that it has stopped.
func (v *Viewer) hearRelease(body []byte) {
	release, err := control.ParseRelease(body)
	if err == nil && v.aside != nil && release.Ticket == v.aside.ticket {
		v.aside.release, v.lease.released, v.playout = &release, true, nil
	}
}

// waitAside is for a Viewer with no active line. It keeps one relay ready, if that is wanted, and returns when to call it again.
func (v *Viewer) waitAside(now units.Instant) units.Instant {
	a := v.aside
	if stopped := a.stopped; stopped != nil {
		a.stopped = nil
		stopped()
	}
	if h := v.handover; h != nil && (v.lines.Line(h.heir.Session) == nil || h.heir.Late(now) > dryFor) {
		v.handover = nil // it was never released, so there is nothing to wait out
	}
	if v.handover == nil {
		heir := v.lines.Spare(func(l *failover.Line) bool { return l.Fresh(now) && v.mayLease(l) })
		if heir == nil || a.wanted == media.NoLayer {
			return units.Never
		}
		v.handover = v.newHandover(now, heir)
		v.handover.To = ""
	}
	if now >= v.handover.sendAt {
		v.askHeir(now, a.wanted)
	}
	return v.handover.sendAt
}
