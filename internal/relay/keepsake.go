package relay

import (
	"encoding/json"
	"slices"

	"github.com/steadycast/steadycast/internal/control"
	"github.com/steadycast/steadycast/internal/units"
)

// A relay that has restarted, or hears no Bus, knows of no displaced encoder. So the
// publisher that displaced it carries what is remembered, and hands it to its next relay.

// A keepsake tells of at most mostKept encoders, in keepsakeSize bytes, so that it fits a datagram.
const mostKept, keepsakeSize = 2, 850

type keptEncoder struct {
	rumour
	AgoMs int64 `json:"ago_ms"`
}

// sendKeepsakes gives the camera's steered publishers what is remembered of its stock ones.
func (c *camera) sendKeepsakes(now units.Instant) {
	all := c.r.encoders.of(now, c.name)
	if len(all) == 0 {
		return
	}
	var kept []keptEncoder
	for _, e := range all[max(len(all)-mostKept, 0):] {
		e.Camera, e.Encoder = "", new(*e.Encoder)
		e.Encoder.Arrears = nil // they could leave no room for the rest
		kept = append(kept, keptEncoder{e.rumour, now.Sub(e.at).Milliseconds()})
	}
	text, _ := json.Marshal(kept)
	for _, s := range c.sources {
		if s.steered && s.epoch != control.Standby && len(text) <= keepsakeSize {
			c.r.send(s.id, control.KindKeepsake, control.Keepsake{Kept: text})
		}
	}
}

// takeKeepsake learns from a publisher of the encoders that this relay does not know.
func (c *camera) takeKeepsake(now, arrived units.Instant, keepsake control.Keepsake) {
	kept, _ := decode[[]keptEncoder](c.r, keepsake.Kept)
	for _, e := range kept[:min(len(kept), mostKept)] {
		e.Camera = c.name
		at := before(before(arrived, keepsake.HeldMs), e.AgoMs)
		if e.Encoder == nil || now.Sub(at) > rememberFor || slices.ContainsFunc(c.r.encoders.of(now, c.name), e.isOf) {
			continue
		}
		e.Encoder.Arrears = nil // no relay sent any, and one publisher must not make another late
		c.r.encoders.note(now, remembered{e.rumour, at})
		for _, s := range c.sources { // the encoder may have been the quicker
			if !s.steered && s.first == s.run && s.yieldsTo == 0 && s.began > at && len(s.clocks) > 0 {
				s.recallLate(now)
			}
		}
	}
}

// recallLate is recall for a source that has been taken for new. If it is not, it gets
// another run, so that nobody who has yielded to it meanwhile goes on doing so.
func (s *source) recallLate(now units.Instant) {
	c := s.camera
	if s.recall(now, s.clocks[0].reading.Add(now.Sub(s.clocks[0].at))); s.first != s.run {
		c.contenders.forget(s.run)
		s.run = c.r.newRun()
	}
}
