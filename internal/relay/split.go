package relay

import (
	"slices"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/session"
)

// Relays that are out of reach may be dead, or split from these and showing another
// publisher of the name. Only a client can find out. So a publisher that may have a
// rival there is sent to look, and if one answers it stands by there, and carries word (see hearsay).

const (
	// scoutFor lets a publisher dial each relay of its Route.
	scoutFor = 3 * time.Second
	// A split may be noticed this long after a publisher has begun, and yet have hidden it.
	splitDoubt = 5 * time.Second
	// mostScouted leaves room in a Route for relays that are known to work.
	mostScouted = routeLength / 2
)

// scouting is a source's part in that.
type scouting struct {
	scoutedAt units.Instant     // when it was last sent
	scouted   []session.Address // those that were out of reach then, and have been since
	lonely    bool              // it was sent only for want of viewers
}

// sundered reports whether several peers are out of reach. One alone would know itself to be cut off.
func (m *machine) sundered(now units.Instant) bool {
	far := 0
	for _, relay := range m.cluster.OutOfReach(now) {
		if m.neighbours[relay] != nil { // as is every peer that is gone
			far++
		}
	}
	return far > 1
}

// farSide returns the relays that are out of reach, with those first where another publisher is likeliest to be.
func (c *camera) farSide(now units.Instant, s *source) []session.Address {
	r := c.r
	far := slices.DeleteFunc(r.cluster.OutOfReach(now), func(relay session.Address) bool { return !r.cluster.Knows(relay) || r.stranger(now, relay) })
	if len(far) == 0 {
		return nil
	}
	far = r.usableFirst(r.rank(c.name, far))
	// Without the Bus, nothing is known of a relay that is no neighbour.
	location, _ := r.cluster.Locate(c.name)
	for _, relay := range []session.Address{location.Relay, s.partner} {
		if slices.Contains(far, relay) || relay != "" && r.neighbours[relay] == nil && r.cluster.Isolated(now) && !r.stranger(now, relay) {
			far = slices.Insert(without(far, relay), 0, relay)
		}
	}
	return far
}

// nearSide returns the first other relay that is not among far, if there is one.
func (c *camera) nearSide(now units.Instant, far []session.Address) []session.Address {
	r := c.r
	for _, relay := range c.order() {
		if relay != r.config.Address && !slices.Contains(far, relay) && !r.stranger(now, relay) && (r.cluster.Usable(relay) || r.cluster.Isolated(now)) {
			return []session.Address{relay}
		}
	}
	return nil
}

// outdone reports whether a later publisher than s is being heard of.
func (c *camera) outdone(now units.Instant, s *source) bool {
	latest, found := c.contenders.latest(now.Add(-2 * c.dryAfter()))
	return found && s.barred && latest.run != s.run
}

// hearsAnother reports whether any publisher but s is being heard of, which may be by its standby.
func (c *camera) hearsAnother(now units.Instant, s *source) bool {
	return slices.ContainsFunc(c.contenders, func(o observation) bool { return o.run != s.run && now.Sub(o.sentAt) < 2*c.dryAfter() })
}

// beyond returns the relays out of reach that belong first in the publisher's Route, and whether it is to dial them now.
func (c *camera) beyond(now units.Instant) (relays []session.Address, scout bool) {
	r, s := c.r, c.sending(now)
	// From a relay that is cut off, or has one peer, any standby is on the far side.
	if s == nil || !s.steered || r.draining() || r.reach.cutOff || len(r.reach.sentinels) < 2 {
		return nil, false
	}
	// One that hears of the later keeps its standby where it is, since that may be how.
	rivalled := (s.yieldsTo != 0 || now.Sub(s.began) < splitDoubt) && !c.outdone(now, s)
	// Its viewers may all be beyond a split, and can plead for it only where it stands by.
	doubtful := rivalled || c.forlorn(now) && r.sundered(now)
	contested := c.contestedAt != 0 && now.Sub(c.contestedAt) < contestedFor
	if !doubtful && !contested && len(s.scouted) == 0 {
		return nil, false
	}
	far := c.farSide(now, s)
	s.scouted = slices.DeleteFunc(s.scouted, func(relay session.Address) bool { return !slices.Contains(far, relay) })
	if doubtful && len(s.scouted) < len(far) {
		s.lonely = s.lonely || len(s.scouted) == 0
		s.scoutedAt, s.scouted = now, slices.Clone(far)
	}
	s.lonely = s.lonely && !rivalled && !contested && s.yieldsTo == 0 && !c.hearsAnother(now, s)
	// From over there, a failover would take the camera from the viewers that it now has.
	if s.lonely && c.viewers(now) > 0 {
		if slices.Contains(s.scouted, s.partner) {
			return c.nearSide(now, far), false
		}
		s.scouted = nil
	}
	switch {
	case len(s.scouted) > 0 && now.Sub(s.scoutedAt) < scoutFor:
		return far[:min(len(far), mostScouted)], true
	case slices.Contains(s.scouted, s.partner), contested && slices.Contains(far, s.partner):
		return []session.Address{s.partner}, false
	}
	return nil, false
}

// yonder returns where viewers should look for a later publisher that is heard of, but cannot be pulled.
func (c *camera) yonder(now units.Instant) []session.Address {
	s := c.sending(now)
	if s == nil || c.flowing(now) || !c.outdone(now, s) {
		return nil
	}
	far := c.farSide(now, s)
	return far[:min(len(far), mostScouted)]
}

// rejoined reports whether a relay that may have a rival to s has just come within reach. The Bus is slower to find that.
func (s *source) rejoined(now units.Instant) bool {
	regained := s.camera.r.reach.regained
	return (s.yieldsTo != 0 || s.scoutedAt != 0) && regained != 0 && now.Sub(regained) < dialTimeout
}
