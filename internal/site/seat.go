package site

import (
	"time"

	"github.com/steadycast/steadycast/internal/media"
	"github.com/steadycast/steadycast/internal/units"
)

const (
	// reserved is how long room is kept for a layer that has been allowed: a few
	// rounds of the beat. A viewer who has not taken it by then has a slow link.
	// Hindsight keeps it for the last part of that time.
	reserved = 20*time.Second - undercounted
	// passedOver is how long leftovers then go to others, as they do after a viewer
	// has had to give some back. So nobody takes turns.
	passedOver = 5 * time.Minute
)

// Needs is the capacity that each layer takes under the 85% rule. It is zero for
// one that cannot be had or is not wanted.
type Needs [media.MaxLayers]units.Bitrate

// Viewer is what a Budget deals with.
type Viewer interface {
	// Claim returns the layer chosen for it, and what each would take.
	Claim() (media.Layer, Needs)
	// Allow sets the highest layer that it may choose.
	Allow(media.Layer)
}

// seat is one viewer's place in a budget.
type seat struct {
	Viewer
	layer media.Layer
	needs Needs

	allowed           media.Layer // NoLayer until the budget has seen it
	since, spareAfter units.Instant
}

func (s *seat) allow(now units.Instant, l media.Layer) {
	s.allowed, s.since = l, now
	s.Allow(l)
}

// lower takes leftovers away.
func (s *seat) lower(now units.Instant, l media.Layer) {
	s.allow(now, l)
	s.spareAfter = now.Add(passedOver)
}

// within returns the highest layer that needs no more than level, or the base.
func (s *seat) within(level units.Bitrate) media.Layer {
	l := media.Layer(media.MaxLayers - 1)
	for l > media.Base && (s.needs[l] == 0 || s.needs[l] > level) {
		l--
	}
	return l
}

// need returns the most that the layers up to l take.
func (s *seat) need(l media.Layer) (most units.Bitrate) {
	for ; l >= media.Base; l-- {
		most = max(most, s.needs[l])
	}
	return most
}

// slow reports whether it has left unused what it was allowed.
func (s *seat) slow(now units.Instant) bool {
	return s.need(s.layer) < s.need(s.allowed) && now.Sub(s.since) >= reserved
}

// taken returns what it uses, or is about to.
func (s *seat) taken(now units.Instant) units.Bitrate {
	if s.slow(now) {
		return s.need(s.layer)
	}
	return s.need(s.allowed)
}

// demand returns what it would use if it could have all it liked.
func (s *seat) demand(now units.Instant) units.Bitrate {
	if s.slow(now) {
		return s.need(s.layer)
	}
	return s.need(media.MaxLayers - 1)
}

// step returns the layer above those allowed and how much more it takes, or zero
// if leftovers are not for this viewer now.
func (s *seat) step(now units.Instant) (media.Layer, units.Bitrate) {
	for l := s.allowed + 1; l < media.MaxLayers && now >= s.spareAfter && !s.slow(now); l++ {
		if more := s.needs[l] - s.need(s.allowed); more > 0 {
			return l, more
		}
	}
	return media.NoLayer, 0
}
