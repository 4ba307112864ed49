package relay

import (
	"slices"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/media"
)

// demanded returns the layers that are being sent on from here, or are about to be.
func (c *camera) demanded() media.LayerSet {
	layers := c.layers.set() | c.uplink.awaited()
	for _, d := range c.downstreams {
		if d.sender != nil {
			layers |= d.sender.Layers()
		}
	}
	return layers
}

// needsVP8 reports whether the camera sends H.264, and anybody who has it from here has none.
func (c *camera) needsVP8() bool {
	asks := func(d *downstream) bool { return d.sender != nil && d.sender.NeedsVP8() }
	return c.video.Codec == media.H264 && (c.vp8 > 0 || slices.ContainsFunc(c.downstreams, asks))
}

// want tells a publisher which layers must not rest, if that is news or it is the first time.
func (s *source) want(now units.Instant, layers media.LayerSet, first bool) {
	c := s.camera
	if s.ingest == nil || !s.steered {
		return
	}
	if c.needed(now) { // from a viewer's offer on, so that an encoder starts while the handshake runs
		layers = layers.With(media.Base)
	}
	switch {
	case s.barred: // it is shown to nobody, but must be ready to be
		layers &= media.LayerSet(0).With(media.Base)
	case s == c.publisher() && !(c.local(now) && c.live(now)):
		layers |= s.wanted // viewers give up on a silent camera, and want the same when it is back
	}
	otherCodec := s.ingest.EitherCodec() && s.ingest.WantVP8(now, c.needsVP8())
	if s.ingest.Onward(now, c.onward) || otherCodec || first || layers != s.wanted {
		s.wanted = layers
		s.ingest.Want(now, layers)
		c.r.agenda.Set(&s.Task, now)
	}
}

// resting returns the layers that the publisher says do.
func (s *source) resting() (layers media.LayerSet) {
	for l, rung := range &s.ingest.Ladder().Rungs {
		if rung.Resting {
			layers = layers.With(media.Layer(l))
		}
	}
	return layers
}
