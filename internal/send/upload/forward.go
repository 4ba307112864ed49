package upload

import (
	"cmp"

	"github.com/steadycast/steadycast/internal/protocol/control"
	"github.com/steadycast/steadycast/internal/protocol/media"
	"github.com/steadycast/steadycast/internal/send"
)

// An edge cannot be pulled from, so it publishes what it relays. Such a Sender starts and stops as a
// publisher's does. In between it is a pull's: it sends what is wanted, and passes on questions about the camera's clock.

type forwarded struct {
	camera   *media.Camera
	lateness send.Lateness
}

// Forwarded returns the Source for video that a relay holds. Nothing is written to it.
func Forwarded(camera *media.Camera, timeline uint32, lateness send.Lateness) *Source {
	return &Source{camera: media.Camera{Timeline: timeline}, forwarded: &forwarded{camera, lateness}}
}

func forward(c Config, source *Source) *Sender {
	c.Lateness = source.forwarded.lateness
	s := Serve(c, source.forwarded.camera)
	s.pull.forwards = source
	s.keepBase(&control.Want{})
	return s
}

// keepBase adds the base layer to what is wanted of a forwarded camera: by that, each end knows that the other is there.
func (s *Sender) keepBase(want *control.Want) {
	if s.pull.forwards != nil {
		want.Layers = want.Layers.With(media.Base)
		s.wanted = want.Layers
	}
}

// origin returns what outlives the session, or nil for a pull.
func (s *Sender) origin() *Source { return cmp.Or(s.source, s.pull.forwards) }

func (s *Sender) serving() bool {
	return s.source == nil && (s.pull.forwards == nil || s.epoch != control.Standby)
}
