package feed

import (
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/bwe/selector"
	"github.com/steadycast/steadycast/internal/protocol/media"
)

const (
	// A layer is proven by provenAfter of sending with no gap of broken. The
	// promise counts what is delivered, so both leave some room.
	provenAfter = 2300 * time.Millisecond
	broken      = 170 * time.Millisecond
	// A shorter gap is a freeze too, once the keyframe that ends it has crossed the link.
	brokenBeforeKeyframe = 100 * time.Millisecond
	// firmAfter lets the keyframes of a failover pass before any that can wait.
	firmAfter = 1200 * time.Millisecond
	// A viewer has timed any camera by its framesToTime'th frame.
	framesToTime = 3
)

// restart keeps a picture that has stopped from coming back on a layer that it
// had only just reached. Nobody can know that the climb was not to blame.
type restart struct {
	proven media.Layer // never above the layer being sent
	layer  media.Layer
	since  units.Instant // of the unbroken run on layer
	frames int           // that have been sent, up to framesToTime
	// unheard is when reports were last so late that the picture may have stopped.
	unheard units.Instant
	// firmAt is when a picture that the viewer had start on proven may go higher.
	firmAt units.Instant
	// refused says that the viewer has refused a keyframe as too high.
	refused bool
	haul    time.Duration // the camera's, when the picture last moved
}

// sent notes video, and when the packet before it was sent. Only what has been acknowledged proves anything.
func (r *restart) sent(now, last, acked units.Instant, layer media.Layer, interval time.Duration) {
	if layer != r.layer || r.since == 0 || r.since < r.unheard || now.Sub(last) > max(broken, 2*interval) {
		r.layer, r.since = layer, now
	}
	r.firmAt = min(r.firmAt, now.Add(firmAfter))
	if layer < r.proven || acked.Sub(r.since) >= provenAfter {
		r.proven = layer
	}
}

// inPlaceOf returns where a viewer lets its picture start if its proven layer has stopped:
// on the nearest below that has not, or else on the camera's lowest.
func (ch *chooser) inPlaceOf(proven media.Layer) media.Layer {
	layer := media.NoLayer
	for l, rung := range ch.plan.view.Ladder {
		if rung.Live && (layer == media.NoLayer || media.Layer(l) < proven) {
			layer = media.Layer(l)
		}
	}
	if layer == media.NoLayer {
		return media.MaxLayers - 1
	}
	return layer
}

// holdToLive holds the picture to a layer or, if the camera has stopped that one, to the layer that stands in for it.
// A ceiling on a stopped layer would never lift, since only that layer's frames could prove anything.
func (ch *chooser) holdToLive(now units.Instant, layer media.Layer) {
	if !ch.plan.view.Ladder[layer].Live {
		layer = ch.inPlaceOf(layer)
	}
	ch.holdTo(now, selector.Unproven, layer)
}

// limitRestart sets a ceiling while the picture is stopped. One that was
// only held up, and goes on with the next frame, is not restarted.
func (ch *chooser) limitRestart(now units.Instant) {
	r, ladder, last := &ch.restart, &ch.plan.view.Ladder, ch.track.stream.sentAt
	overdue := max(broken, ladder[r.layer].Interval*3/2) // between a slow camera's frames there is nothing to acknowledge
	if g := &ch.link.Gauge; last.Sub(max(ch.link.Ledger.Acked(), ch.link.lag.woke, r.since)) > g.Lag+g.Queue+overdue+ch.link.withheld() && !ch.track.coarse() {
		r.unheard = last
	}
	// The camera has failed over to a region that is further off. Nothing is proved of the longer way, and each try takes a round trip.
	if haul := ch.link.Camera.Haul; haul > max(r.haul+wobble, ampleRoom/2) && last != 0 && now.Sub(last) > media.Deadline {
		ch.track.stream.stop()
		r.haul, r.proven, r.firmAt, ch.detour.haul = haul, media.Base, units.Never, haul
	} else if now.Sub(last) < broken {
		r.haul = haul
	}
	if ch.track.stream.layer != media.NoLayer && now.Sub(r.unheard) < media.Deadline {
		ch.holdToLive(now, max(ch.track.stream.layer, r.proven)) // a climb's keyframe may be the one that restarts it
	}
	// Until a viewer knows that its camera is so slow, it takes each wait for a freeze, and would refuse a climb.
	if l := ch.track.stream.layer; ch.link.Steered && l != media.NoLayer && ladder[l].Interval > broken && r.frames < framesToTime {
		ch.holdToLive(now, max(l, r.proven))
	}
	if now < r.firmAt && (ladder[r.proven].Live || r.refused) {
		ch.holdToLive(now, r.proven)
	}
	if last == 0 || max(ch.plan.decision.Layer, ch.track.stream.layer) <= r.proven || !ladder[r.proven].Live {
		return
	}
	if ch.track.stream.layer != media.NoLayer {
		p := ch.track.stream.pending()
		atKeyframe := p != nil && p.First && p.Keyframe
		gap := now.Sub(last) > max(brokenBeforeKeyframe, 2*ladder[r.layer].Interval)
		if !(gap && p == nil || atKeyframe && (gap || now.Sub(r.unheard) < media.Deadline)) {
			return
		}
		if p != nil && ch.track.stream.layer > r.proven {
			ch.track.stream.stop()
		}
	}
	ch.holdTo(now, selector.Unproven, r.proven)
}

// noteSent takes the last of the packets of video that the track is sending together.
func (ch *chooser) noteSent(now units.Instant, p *media.Packet) {
	r, layer := &ch.restart, ch.track.stream.layer
	ch.outage.sent(now, p)
	r.sent(now, ch.track.stream.sentAt, ch.track.acked(), layer, ch.plan.view.Ladder[layer].Interval)
	if p.Last {
		r.frames = min(r.frames+1, framesToTime)
	}
}

// noteBreak takes the news that the track is about to give its picture up.
func (ch *chooser) noteBreak(now units.Instant) {
	ch.noteLate(now)
	ch.outage.broke(now)
	ch.outage.stopped()
	ch.plan.decision.Next, ch.restart.since = now, 0
	if !ch.link.lag.recent(now) && ch.link.leased(now) {
		ch.plan.view.Broken = now
	}
}
