package feed

import (
	"slices"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/bwe"
	"github.com/steadycast/steadycast/internal/bwe/selector"
	"github.com/steadycast/steadycast/internal/protocol/control"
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
	last   units.Instant
	frames int // that have been sent, up to framesToTime
	// unheard is when reports were last so late that the picture may have stopped.
	unheard units.Instant
	// firmAt is when a picture that the viewer had start on proven may go higher.
	firmAt units.Instant
	// refused says that the viewer has refused a keyframe as too high.
	refused bool
	haul    time.Duration // the camera's, when the picture last moved
}

// sent notes a packet of video. Only what has been acknowledged proves anything.
func (r *restart) sent(now, acked units.Instant, layer media.Layer, interval time.Duration) {
	if layer != r.layer || r.since == 0 || r.since < r.unheard || now.Sub(r.last) > max(broken, 2*interval) {
		r.layer, r.since = layer, now
	}
	r.last, r.firmAt = now, min(r.firmAt, now.Add(firmAfter))
	if layer < r.proven || acked.Sub(r.since) >= provenAfter {
		r.proven = layer
	}
}

// takeProof takes the viewer's word on where its picture may start.
func (f *Feed) takeProof(now units.Instant, proof control.Proof) {
	switch layer := min(max(proof.Layer, media.Base), media.MaxLayers-1); {
	case proof.Excused:
		if p, ok := f.policy.(*bwe.Policy); ok {
			p.Excuse(now)
		}
		return
	case proof.Roomy:
		f.opening.roomy = true
		return
	case f.LastSent == 0:
		f.policy.Resume(now, f.protection.resume(proof.Link))
		f.restart.proven = layer
		f.opening.trip = time.Duration(proof.RTTMs) * time.Millisecond
	case proof.Refused && max(f.stream.layer, f.stream.wanted) > layer:
		f.stream.stop()
		f.restart = restart{proven: layer, refused: true}
		if lowest := slices.IndexFunc(f.view.Ladder[:], func(r media.Rung) bool { return r.Live }); lowest > int(layer) {
			// The camera has nothing so low, and the viewer would refuse what there is for good.
			f.sendControl(control.AppendJSON(f.head[:0], control.KindProof, control.Proof{Layer: media.Layer(lowest), Link: []byte(f.proof), Refused: true}))
		}
	default:
		return
	}
	f.restart.firmAt, f.decision.Next = units.Never, now
}

// inPlaceOf returns where a viewer lets its picture start if its proven layer has stopped:
// on the nearest below that has not, or else on the camera's lowest.
func (f *Feed) inPlaceOf(proven media.Layer) media.Layer {
	layer := media.NoLayer
	for l, rung := range f.view.Ladder {
		if rung.Live && (layer == media.NoLayer || media.Layer(l) < proven) {
			layer = media.Layer(l)
		}
	}
	if layer == media.NoLayer {
		return media.MaxLayers - 1
	}
	return layer
}

// limitRestart sets a ceiling while the picture is stopped. One that was
// only held up, and goes on with the next frame, is not restarted.
func (f *Feed) limitRestart(now units.Instant) {
	r, ladder := &f.restart, &f.view.Ladder
	overdue := max(broken, ladder[r.layer].Interval*3/2) // between a slow camera's frames there is nothing to acknowledge
	if g := &f.Gauge; r.last.Sub(max(f.Ledger.Acked(), f.lag.woke, r.since)) > g.Lag+g.Queue+overdue && !f.coarse() {
		r.unheard = r.last
	}
	// The camera has failed over to a region that is further off. Nothing is proved of the longer way, and each try takes a round trip.
	if haul := f.Camera.Haul; haul > max(r.haul+wobble, ampleRoom/2) && r.last != 0 && now.Sub(r.last) > media.Deadline {
		f.stream.stop()
		r.haul, r.proven, r.firmAt, f.detour.haul = haul, media.Base, units.Never, haul
	} else if now.Sub(r.last) < broken {
		r.haul = haul
	}
	if f.stream.layer != media.NoLayer && now.Sub(r.unheard) < media.Deadline {
		f.holdTo(now, selector.Unproven, max(f.stream.layer, r.proven)) // a climb's keyframe may be the one that restarts it
	}
	// Until a viewer knows that its camera is so slow, it takes each wait for a freeze, and would refuse a climb.
	if l := f.stream.layer; f.Steered && l != media.NoLayer && ladder[l].Interval > broken && r.frames < framesToTime {
		f.holdTo(now, selector.Unproven, max(l, r.proven))
	}
	if now < r.firmAt && ladder[r.proven].Live {
		f.holdTo(now, selector.Unproven, r.proven)
	} else if now < r.firmAt && r.refused {
		f.holdTo(now, selector.Unproven, f.inPlaceOf(r.proven))
	}
	if r.last == 0 || max(f.decision.Layer, f.stream.layer) <= r.proven || !ladder[r.proven].Live {
		return
	}
	if f.stream.layer != media.NoLayer {
		p := f.stream.pending()
		atKeyframe := p != nil && p.First && p.Keyframe
		gap := now.Sub(r.last) > max(brokenBeforeKeyframe, 2*ladder[r.layer].Interval)
		if !(gap && p == nil || atKeyframe && (gap || now.Sub(r.unheard) < media.Deadline)) {
			return
		}
		if p != nil && f.stream.layer > r.proven {
			f.stream.stop()
		}
	}
	f.holdTo(now, selector.Unproven, r.proven)
}
