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
	// A layer is proven by provenAfter of frames with no gap of freeze. Both
	// are a little stricter than the promise, which another clock judges.
	provenAfter = 2100 * time.Millisecond
	freeze      = 190 * time.Millisecond
	// A failover is over once the picture has lasted for recovered.
	recovered = 1050 * time.Millisecond
	// What was proved lapses after lapseAfter with nothing to renew it. A link is steady
	// 30 s after it has changed, and a restart must then suit it as it is.
	lapseAfter = 20 * time.Second
)

// proof is what the viewer carries from one relay to the next.
type proof struct {
	link   []byte // the last relay's knowledge of the link
	linkAt units.Instant
	proven media.Layer // never above the layer being delivered
	// lowest is the lowest layer that the camera has, by the active relay's answer to a refusal.
	// It proves nothing, and holds only until a frame is shown.
	lowest media.Layer
	layer  media.Layer
	since  units.Instant // of the unbroken run on layer
	// The last frame shown, and the time between the camera's frames.
	last      units.Instant
	stamp     media.Timestamp
	interval  time.Duration
	asleep    time.Duration // since that frame, which the clock has left out
	keyframes keyframeRun
	// How old that frame was, and the youngest of its run.
	age, leastAge time.Duration
	// recovering says that the picture has not yet lasted since a failover.
	recovering bool
	thawed     units.Instant // when the last freeze ended
	// foresent is when the standby was last sent the proof ahead of an activation.
	foresent units.Instant
	packets  packetRate
	// choked says that a relay's video has gone on coming with none in time to be
	// shown, so the link no longer carries what was proved.
	choked    bool
	activated units.Instant
	// unbrokenUntil is for how long, after a hop from a picture that was moving, the link is taken to be as it was.
	unbrokenUntil units.Instant
}

// keyframeRun finds the pace of a camera whose every frame is a keyframe. The wait before any one of them
// may be a freeze, but a camera that has other frames gets some through.
type keyframeRun struct {
	deltaAt units.Instant // when one last did
	step    time.Duration
}

// interval takes the step to a keyframe, and returns the camera's interval if that shows it, or zero.
func (r *keyframeRun) interval(now units.Instant, step time.Duration) time.Duration {
	before := r.step
	if r.step = max(step, 0); r.deltaAt != 0 && now.Sub(r.deltaAt) < lapseAfter {
		return 0
	}
	return min(before, r.step, media.Slowest)
}

// packetRate is how many packets of video came in a second, while they came.
type packetRate struct {
	began   units.Instant
	counted int
	last    int // in the last second that video ran through
}

func (r *packetRate) count(now units.Instant) {
	if since := now.Sub(r.began); since >= time.Second {
		if since < time.Second+freeze {
			r.last = r.counted
		}
		r.began, r.counted = now, 0
	}
	r.counted++
}

// allows reports whether a frame may be shown. A picture that has frozen, or moved
// to another relay, must not come back on an unproven layer: nobody can know whether a relay or the climb was
// to blame. The relay tries to see to that, but cannot know what was lost on the
// way, so the viewer has the last word.
func (p *proof) allows(now units.Instant, frame media.Frame, moved bool) bool {
	p.lapse(now)
	return !p.restarts(now, frame, moved) || frame.Layer <= max(p.proven, p.lowest)
}

// restarts reports whether a frame would start the picture afresh. One that follows on from the
// last was only held up. A stamp that goes back is of another camera, or of one that has restarted.
func (p *proof) restarts(now units.Instant, frame media.Frame, moved bool) bool {
	step := frame.Timestamp.Sub(p.stamp)
	lately := p.last != 0 && now.Sub(p.last) <= time.Minute // timestamps wrap, so they cannot tell of hours
	follows := lately && step > 0 && step <= p.interval*3/2
	return frame.Keyframe && !follows && (moved || p.frozen(now))
}

// doubts reports whether a frame whose layer is unknown must be refused, since it might be too high.
func (p *proof) doubts(now units.Instant, frame media.Frame, moved bool) bool {
	return p.proven < media.MaxLayers-1 && p.restarts(now, frame, moved)
}

// hop notes a change of camera. Unlike a failover, it is no sign that the link may have fallen.
func (p *proof) hop(now units.Instant) {
	const hopTakes = 2 * time.Second
	p.keyframes = keyframeRun{}
	if !p.frozen(now) || now < p.unbrokenUntil {
		p.unbrokenUntil = now.Add(hopTakes)
	}
}

// lapse forgets what has not been borne out for too long.
func (p *proof) lapse(now units.Instant) {
	if now.Sub(p.last)+p.asleep > lapseAfter {
		if p.proven = media.Base; now.Sub(p.linkAt) > lapseAfter {
			p.link = nil
		}
	}
}

// slept ages what was proved. A laptop may well wake on another network.
func (p *proof) slept(d time.Duration) { p.asleep, p.linkAt = p.asleep+d, p.linkAt.Add(-d) }

// hear takes the active relay's Proof.
func (p *proof) hear(now units.Instant, m control.Proof) {
	if p.link, p.linkAt = m.Link, now; m.Refused {
		p.lowest = m.Layer
	}
}

// video notes a packet of it.
func (p *proof) video(now units.Instant) {
	p.packets.count(now)
	p.choked = p.choked || p.last > p.activated && now.Sub(p.last) > media.Deadline+p.interval
}

// broke notes the end of a WebSocket, whose last video came at videoAt. A relay resets one whose
// video is about to be late, which is sooner than video finds it choked. Told the old proof,
// the next relay would fill the link and reset it too, and so on for as long as the link is slow.
// Frames may be shown to the end, each later than the one before, so the time that they have lost counts too.
func (p *proof) broke(videoAt units.Instant) {
	p.choked = p.choked || p.last != 0 && videoAt > p.activated && p.frozen(videoAt.Add(p.age-p.leastAge))
}

// needsKeyframe reports whether a frame would end a freeze within a failover, which
// only a keyframe may.
func (p *proof) needsKeyframe(now units.Instant, frame media.Frame) bool {
	return p.recovering && !frame.Keyframe && p.frozen(now)
}

// frozen allows for cameras whose every frame comes later than a freeze.
func (p *proof) frozen(now units.Instant) bool { return now.Sub(p.last) > max(freeze, p.interval*5/4) }

func (p *proof) delivered(now units.Instant, frame media.Frame, failedOver bool) {
	layer := max(frame.Layer, media.Base)
	if p.frozen(now) {
		p.recovering, p.thawed = p.recovering || failedOver, now
	} else if now.Sub(p.thawed) >= recovered {
		p.recovering = false
	}
	if step := frame.Timestamp.Sub(p.stamp); !frame.Keyframe {
		p.interval, p.keyframes = step, keyframeRun{deltaAt: now}
	} else if p.last != 0 {
		p.interval = cmp.Or(p.keyframes.interval(now, step), p.interval)
	}
	if p.age = now.Sub(frame.Captured); layer != p.layer || p.frozen(now) {
		p.layer, p.since, p.leastAge = layer, now, p.age
	}
	p.leastAge = min(p.leastAge, p.age)
	p.last, p.stamp, p.asleep, p.lowest, p.choked = now, frame.Timestamp, 0, media.Base, false
	p.unbrokenUntil = 0
	if layer < p.proven || now.Sub(p.since) >= provenAfter {
		p.proven = layer
	}
}

func (p *proof) message() control.Proof {
	if p.choked {
		return control.Proof{}
	}
	return control.Proof{Layer: p.proven, Link: p.link}
}

// sendProof tells a relay that may have to take over what it must know.
func (v *Viewer) sendProof(l *failover.Line) {
	v.subflows.prepare(l)
	m := v.proof.message()
	// Told a round trip, a relay holds back the frames after the first until the link has answered for it.
	if m.Layer > media.Base && v.now >= v.proof.unbrokenUntil || l.Terms.WebSocket {
		m.RTTMs = int(l.RTT() / time.Millisecond)
	}
	if l.Terms.WebSocket {
		m.PacketRate = v.proof.packets.last
	}
	v.lines.Send(l, control.KindProof, m)
}
