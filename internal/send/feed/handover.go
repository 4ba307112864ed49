package feed

import (
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/bwe/selector"
	"github.com/steadycast/steadycast/internal/protocol/media"
)

// awaitSeam is how long a feed waits for the keyframe that it was told to start
// with, which may reach this relay a little after the word of it.
const awaitSeam = 200 * time.Millisecond

// seam is the keyframe at which one relay's feed ends and another's begins.
type seam struct {
	layer    media.Layer
	keyframe media.Timestamp
	// stopping and stopped are for the feed that ends.
	stopping, stopped bool
	flushed           units.Instant // when its last packet had left, once it has stopped
	// began and awaited are for the feed that begins. The second is zero, or when to stop waiting.
	began   bool
	awaited units.Instant
}

// StopBeforeKeyframe makes the feed ask for a keyframe and stop just before it,
// or with false takes that back. Call Advance after it.
func (f *Feed) StopBeforeKeyframe(stop bool) { f.track.seam.stopping = stop }

// StoppedBefore returns the keyframe before which the feed has stopped for
// good, if it has.
func (f *Feed) StoppedBefore() (media.Layer, media.Timestamp, bool) {
	return f.track.seam.layer, f.track.seam.keyframe, f.track.seam.flushed != 0
}

// StartAt makes a new feed start with the keyframe before which another stopped.
func (f *Feed) StartAt(now units.Instant, layer media.Layer, keyframe media.Timestamp) {
	f.track.seam = seam{layer: layer, keyframe: keyframe, began: true, awaited: now.Add(awaitSeam)}
	f.chooser.restart.firmAt = 0 // a picture that goes on unbroken need not be on a proven layer
}

// atSeam reports whether the feed must not send now, and if so until when.
func (tr *track) atSeam(now units.Instant) (units.Instant, bool) {
	s := &tr.seam
	if p := tr.stream.pending(); s.stopping && !s.stopped && p != nil && p.First && p.Keyframe {
		s.layer, s.keyframe, s.stopped = tr.stream.layer, p.Timestamp, true
	}
	if s.stopped {
		if s.flushed == 0 {
			if !tr.link.carrier.finish(now) {
				return now.Add(unsentRetry), true
			}
			s.flushed = now
			tr.tellExpiry()
		}
		return units.Never, true
	}
	if s.awaited == 0 {
		return 0, false
	}
	track := &tr.link.Camera.Tracks[s.layer]
	for i := track.Head() - 1; track.At(i) != nil && track.At(i).Timestamp.Sub(s.keyframe) >= 0; i-- {
		if p := track.At(i); p.First && p.Keyframe && p.Timestamp == s.keyframe {
			tr.stream.layer, tr.stream.next, s.awaited = s.layer, i, 0
			tr.events.noteLayer(now)
			return now, true
		}
	}
	if now >= s.awaited {
		s.awaited = 0
		return 0, false
	}
	return s.awaited, true
}

// limitAtSeam keeps a feed that is about to stop from climbing to a layer that
// the next relay has not fetched. One that begins, and has missed its seam, is a restart.
func (ch *chooser) limitAtSeam(now units.Instant) {
	if ch.track.seam.awaited != 0 && now >= ch.track.seam.awaited {
		ch.restart.firmAt = units.Never
	}
	if ch.track.seam.stopping && ch.track.stream.layer != media.NoLayer {
		ch.holdTo(now, selector.Handover, ch.track.stream.layer)
	}
}

// add adds to a demand what the seam needs.
func (s *seam) add(d Demand, sending media.Layer) Demand {
	if s.awaited != 0 {
		return Demand{Layers: d.Layers.With(s.layer), Keyframe: media.NoLayer}
	}
	if s.stopping && d.Keyframe == media.NoLayer {
		d.Keyframe = sending
	}
	return d
}

// handedOverLow reports whether the viewer has just been handed over on the base layer. It has then shown no room beyond what its last relay read.
func (tr *track) handedOverLow(now units.Instant) bool {
	onTrial := tr.trial.ends == 0 || now < tr.trial.ends
	return tr.seam.began && tr.seam.layer == media.Base && onTrial
}
