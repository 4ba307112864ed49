package upload

import (
	"cmp"
	"math/rand/v2"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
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
func Forwarded(camera *media.Camera, timeline uint32, lateness send.Lateness, random *rand.Rand) *Source {
	s := &Source{camera: media.Camera{Timeline: timeline}, forwarded: &forwarded{camera, lateness}, governor: (&pull{random: random}).newGovernor()}
	s.governor.selector.Resume(0, unproved-1, [media.MaxLayers]uint8{})
	return s
}

func forward(c Config, source *Source) *Sender {
	c.Lateness = source.forwarded.lateness
	s := Serve(c, source.forwarded.camera)
	s.pull.forwards, s.governor = source, &source.governor
	s.keepBase(&control.Want{})
	return s
}

// keepBase adds the base layer to what is wanted of a forwarded camera: by that, each end knows that the other is there.
func (s *Sender) keepBase(want *control.Want) {
	if s.pull.watched = want.Layers != 0; s.pull.forwards != nil {
		want.Layers = want.Layers.With(media.Base)
		s.wanted = want.Layers
	}
}

// origin returns what outlives the session, or nil for a pull.
func (s *Sender) origin() *Source { return cmp.Or(s.source, s.pull.forwards) }

func (s *Sender) serving() bool {
	return s.source == nil && (s.pull.forwards == nil || s.epoch != control.Standby)
}

// Wanted returns the layers that the far end wants.
func (s *Sender) Wanted() media.LayerSet { return s.wanted }

// TakeOver has Continue go on from where the edge's other relay has surely come to. The far end
// drops what it gets twice, and asks for a keyframe if it lacks the frame before.
func (s *Source) TakeOver(now units.Instant) {
	const overlap = 50 * time.Millisecond
	for l := range s.sent {
		s.sent[l] = s.forwarded.camera.Clock.Latest(now.Add(-s.forwarded.camera.ArrivalAge - overlap))
	}
}
