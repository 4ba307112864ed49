package feed

import (
	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/media"
	"github.com/steadycast/steadycast/internal/protocol/wire"
	"github.com/steadycast/steadycast/internal/send"
)

// sendFrame sends p, the pending packet, and as much of the rest of its frame as may leave with it:
// on the one decision, at one pace, and in one call of the link. All video but repairs goes this way.
func (tr *track) sendFrame(now units.Instant, p *media.Packet) {
	ln, s := tr.link, &tr.stream
	tr.repairs.Departure = wire.Departure{}
	if !p.Keyframe {
		tr.repairs.Departure = tr.departure(now)
	}
	overhead := ln.VideoOverhead(&tr.repairs.Stream, p)
	packets := tr.alike(now, overhead)
	if tr.switched && p.Last {
		// Once more, or one lost Pong would have the viewer misname the layer.
		tr.events.noteLayer(now)
		tr.switched = false
	}
	tr.outlook.sent(p)
	tr.tellDeadline(p)
	tr.cover.sent(tr.repairs.Log.Head(), tr.repairs.Keyframe, p, max(tr.parityEarned(now), tr.parityIfBelated(now, p)), tr.protection.wanted)
	ln.excuseWindow(now)

	packets, payload := tr.release(now, packets, overhead)
	ln.Counts.Video += ln.SendVideo(now, &tr.repairs.Stream, s.layer, s.next, len(packets))
	ln.padding.earn(now, payload)
	tr.events.noteSent(now, &packets[len(packets)-1])
	tr.trial.sent(now, s.layer)
	s.advance(now, packets, payload)
}

// alike returns the pending packet, and those after it to which the same decision and pace apply.
// Each has that overhead on the wire.
func (tr *track) alike(now units.Instant, overhead units.Bytes) []media.Packet {
	packets := tr.link.Camera.Tracks[tr.stream.layer].From(tr.stream.next)
	if len(packets) == 1 || packets[0].Keyframe || !tr.ordinary() {
		return packets[:1]
	}
	n, largest := 1, len(packets[0].Payload)
	for ; n < len(packets) && packets[n].Continues(&packets[n-1]); n++ {
		largest = max(largest, len(packets[n].Payload))
	}
	if !tr.pacing.holdsFor(now, units.Bytes(largest), units.Bytes(n)*(overhead+units.Bytes(largest))) {
		return packets[:1]
	}
	return packets[:n]
}

// ordinary reports whether nothing can come between a frame's packets but the pace.
func (tr *track) ordinary() bool {
	ln := tr.link
	switch {
	case ln.carrier.lingers(), ln.Several(): // each packet needs room in a window, or a path
	case ln.Pacer.Train().ID != 0: // each has its own time in the probe
	case ln.Gauge.Busy.Rate() != 0, !tr.opening.over(): // each adds to a queue, or may
	case tr.protection.share != 0, tr.protection.belated != 0, tr.cover.owed >= 1: // parity may follow any
	case tr.stream.switching(), tr.switched: // and so may another layer's keyframe, or a Pong that tells of one
	default:
		return true
	}
	return false
}

// release charges the pacer for the first packet, and for as many more as it lets go. It returns those, and the size of their payloads.
func (tr *track) release(now units.Instant, packets []media.Packet, overhead units.Bytes) (released []media.Packet, payload units.Bytes) {
	at := tr.pacing.rates(now, overhead+units.Bytes(len(packets[0].Payload)))
	for i := range packets {
		p := &packets[i]
		if i > 0 && tr.videoDue(now, p) > now {
			return packets[:i], payload
		}
		payload += units.Bytes(len(p.Payload))
		tr.pacing.charge(now, tr.counted(now, overhead+units.Bytes(len(p.Payload))), at)
	}
	return packets, payload
}

// videoDue returns when the pace lets a packet of video leave.
func (tr *track) videoDue(now units.Instant, p *media.Packet) units.Instant {
	size := send.Header + units.Bytes(len(p.Payload))
	ordinary := !p.First && !p.Keyframe
	if ordinary && tr.sendsWhole() && tr.link.Pacer.Joins(now, size) {
		return now
	}
	return tr.link.Pacer.Due(now, size, true)
}

// sendsWhole reports whether an ordinary frame may leave unpaced, as far as the link has been seen to take it.
// On a thin link that saves a third of all sends, but it puts the frame's wait where others would feel it.
// So only a busy relay does it, and only on a calm link. See journal/decisions/speed/a-frame-at-a-time.md.
func (tr *track) sendsWhole() bool {
	ln := tr.link
	if !ln.Trains.Thrifty() || !tr.plan.decision.Calm {
		return false
	}
	return !ln.carrier.lingers() && !ln.Several()
}
