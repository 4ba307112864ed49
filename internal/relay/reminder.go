package relay

import (
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
)

// A relay that has restarted has forgotten the stock encoders that then dial it again.
// So it asks the others, on the Bus, as soon as it has such an offer: their answers
// are mostly there before the handshake is over.

// askFor is how long a question is repeated, from when the Bus is heard.
const askFor = time.Second

// askOfEncoder asks what is remembered of the camera's encoders, if this source may yet be one of them.
func (s *source) askOfEncoder(now units.Instant) {
	r := s.camera.r
	if s.steered || s.first != 0 && s.first != s.run || now.Sub(s.offeredAt) > rememberFor {
		return
	}
	// Until its first video it goes on asking, or a twin that still sends would by then seem to have stopped.
	waiting := s.first == 0 && now.Sub(s.askingAt) >= dialTimeout/2
	if waiting {
		s.askingAt = now
		r.showEncoders(now, s.camera.name)
	}
	if r.cluster.Isolated(now) {
		s.unheardAt = now
	} else if waiting || now.Sub(max(s.offeredAt, s.unheardAt)) < askFor {
		r.spread(rumour{Camera: s.camera.name, Asks: true})
	}
}

// remind answers that question.
func (r *Relay) remind(now units.Instant, camera string) {
	if r.config.Siblings.Lends(camera) {
		return
	}
	r.showEncoders(now, camera)
	if kept := r.kept(now, camera, maxEncoders); len(kept) > 0 {
		r.spread(rumour{Camera: camera, Kept: kept})
	}
}

// showEncoders has those that are seldom told of told of often for a while, so that a newcomer is not taken for one that still sends.
func (r *Relay) showEncoders(now units.Instant, camera string) {
	if c := r.cameras[camera]; c != nil {
		for _, s := range c.sources {
			s.askedAt = now
			s.tellOfEncoder(now, false)
		}
	}
}
