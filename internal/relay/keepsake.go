package relay

import (
	"encoding/json"
	"slices"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/control"
	"github.com/steadycast/steadycast/internal/protocol/session"
)

// A relay that has restarted, or hears no Bus, knows of no displaced encoder. So the
// publisher that displaced it carries what is remembered, and hands it to its next relay.

// A keepsake tells of at most mostKept encoders, in keepsakeSize bytes, so that it fits a datagram.
const mostKept, keepsakeSize = 2, 850

type keptEncoder struct {
	rumour
	AgoMs int64 `json:"ago_ms"`
}

// kept returns the last so many of a camera's encoders.
func (r *Relay) kept(now units.Instant, camera string, most int) (kept []keptEncoder) {
	all := r.encoders.of(now, camera)
	for _, e := range all[max(len(all)-most, 0):] {
		e.Camera = ""
		kept = append(kept, keptEncoder{e.rumour, now.Sub(e.at).Milliseconds()})
	}
	return kept
}

// sendKeepsakes gives the camera's steered publishers what is remembered of its stock ones.
func (c *camera) sendKeepsakes(now units.Instant) {
	kept := c.r.kept(now, c.name, mostKept)
	if len(kept) == 0 {
		return
	}
	text, _ := json.Marshal(kept)
	if len(text) > keepsakeSize { // only twins need their badges
		for i, e := range kept {
			bare := *e.Encoder
			bare.Badge, kept[i].Encoder = session.Badge{}, &bare
		}
		text, _ = json.Marshal(kept)
	}
	for _, s := range c.sources {
		if s.steered && s.epoch != control.Standby && len(text) <= keepsakeSize {
			c.r.send(s.id, control.KindKeepsake, control.Keepsake{Kept: text})
		}
	}
}

// takeKeepsake learns from a publisher of the encoders that this relay does not know.
func (c *camera) takeKeepsake(now, arrived units.Instant, keepsake control.Keepsake) {
	kept, _ := decode[[]keptEncoder](c.r, keepsake.Kept)
	c.learnOfEncoders(now, before(arrived, keepsake.HeldMs), kept[:min(len(kept), mostKept)])
}

// learnOfEncoders takes what another relay remembered at some time.
func (c *camera) learnOfEncoders(now, then units.Instant, kept []keptEncoder) {
	oldest := c.r.noteKept(now, then, c.name, kept)
	// The encoders may have been the quicker. All are judged again, even one that has yielded: the other may prove older than it seemed.
	for _, s := range c.sources {
		if !s.steered && s.first == s.run && s.began > oldest && len(s.clocks) > 0 {
			s.recallLate(now)
		}
	}
}

// noteKept remembers those that are news, and returns when the oldest of them was last heard of.
func (r *Relay) noteKept(now, then units.Instant, camera string, kept []keptEncoder) units.Instant {
	oldest := units.Never
	for _, e := range kept {
		e.Camera, e.Kept = camera, nil
		at := before(then, e.AgoMs)
		// Word that was slow to come seems newer than it is, but the encoder's own age shows that.
		asNew := func(known remembered) bool {
			return e.isOf(known) && (known.at >= at || known.Contender.AgeMs >= e.Contender.AgeMs)
		}
		if e.Encoder != nil && now.Sub(at) <= rememberFor && !slices.ContainsFunc(r.encoders.of(now, camera), asNew) {
			r.encoders.note(now, remembered{e.rumour, at})
			oldest = min(oldest, at)
		}
	}
	return oldest
}

// recallLate is recall for a source that has been taken for new. If it is not, it gets
// another run, so that nobody who has yielded to it meanwhile goes on doing so.
func (s *source) recallLate(now units.Instant) {
	c := s.camera
	if s.recall(now, s.clocks[0].reading.Add(now.Sub(s.clocks[0].at))); s.first != s.run {
		c.contenders.forget(s.run)
		s.run = c.r.newRun()
		c.contenders.note(s.contender) // or until its next packet it would seem gone, and yield for good to any other
		c.reviewNow(now)
	}
}
