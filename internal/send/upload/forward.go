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
	// baseUntil is when its base layer may rest. Its viewers may be following it to another relay.
	baseUntil units.Instant
}

// Forwarded returns the Source for video that a relay holds. Nothing is written to it.
func Forwarded(camera *media.Camera, timeline uint32, lateness send.Lateness, random *rand.Rand) *Source {
	s := &Source{camera: media.Camera{Timeline: timeline}, forwarded: &forwarded{camera: camera, lateness: lateness}, governor: (&pull{random: random}).newGovernor()}
	s.governor.selector.Resume(0, unproved-1, [media.MaxLayers]uint8{})
	return s
}

func forward(c Config, source *Source) *Sender {
	c.Lateness = source.forwarded.lateness
	s := Serve(c, source.forwarded.camera)
	s.pull.forwards, s.governor = source, &source.governor
	s.wanted = s.wanted.With(media.Base) // until the far end has said
	return s
}

// keepBase adds the base layer to what is wanted of a forwarded camera, unless nobody has watched it for regroup.
func (s *Sender) keepBase(now units.Instant, want *control.Want) {
	if s.pull.watched = want.Layers != 0; s.pull.forwards != nil && (s.pull.watched || now < s.pull.forwards.forwarded.baseUntil) {
		want.Layers = want.Layers.With(media.Base)
		s.wanted = want.Layers
	}
}

// restBase lets an unwatched camera leave the edge's link to those that are watched, and says so in its ladder.
// Scraps of padding then tell each end that the other is there. It returns when the next is due.
func (s *Sender) restBase(now units.Instant, ladder *media.Ladder) units.Instant {
	f, base := s.pull.forwards.forwarded, &s.lanes[media.Base]
	if s.pull.watched {
		f.baseUntil = now.Add(regroup)
	} else if s.want != 0 && now >= f.baseUntil {
		s.wanted, base.on, base.asked = 0, false, false
		ladder[media.Base].Resting = ladder[media.Base].Live
	}
	if s.pull.waking = !base.on || s.pull.waking && base.adrift; !s.pull.waking || !ladder[media.Base].Live {
		return units.Never
	}
	if now >= s.flight.LastSent.Add(keepAliveEvery) {
		s.sendPadding(now, 0)
	}
	return s.flight.LastSent.Add(keepAliveEvery)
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
