package relay

import (
	"encoding/json"
	"slices"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/control"
	"github.com/steadycast/steadycast/internal/protocol/session"
)

// A relay that has restarted has lost its records of the stock encoders that then dial it again.
// Three things can bring them back: other relays, asked on the Bus; our own publishers, which hold a
// keepsake; and a memento that the shell keeps on disk. Each takes what retell gives, and hands it to learn.

const (
	// askFor is how long a question is repeated, from when the Bus is heard.
	askFor = time.Second
	// A keepsake tells of at most mostKept encoders, in keepsakeSize bytes, so that it fits a datagram.
	mostKept, keepsakeSize = 2, 850
	// MementoLasts is how long a memento is of use.
	MementoLasts = rememberFor
)

// retell returns the last so many of a camera's encoders.
func (rec *record) retell(now units.Instant, most int) (kept []report) {
	all := rec.remembered(now)
	for _, e := range all[max(len(all)-most, 0):] {
		kept = append(kept, e.report(now))
	}
	return kept
}

// learn takes what was retold at some time.
func (m *machine) learn(now, then units.Instant, camera string, kept []report) {
	oldest := units.Never
	for _, k := range kept {
		e := k.observation(then)
		if c := m.cameras[camera]; c != nil {
			c.secondGuess(now, e)
		}
		if e.retold = true; e.encoder.First != 0 && now.Sub(e.at) < rememberFor && m.record(now, camera).encoders.merge(e) {
			oldest = min(oldest, e.at)
		}
	}
	if c := m.cameras[camera]; c != nil {
		c.recallAgain(now, oldest)
	}
}

// askOfEncoder asks other relays of the camera's encoders, if this source may yet be one of them.
// Their answers are mostly there before its handshake is over.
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
	if rec := r.records.byName[camera]; rec != nil {
		r.showEncoders(now, camera)
		if kept := rec.retell(now, maxEncoders); len(kept) > 0 {
			r.spread(rumour{Camera: camera, Kept: kept})
		}
	}
}

// showEncoders has those that are seldom told of told of often for a while, so that a newcomer is not taken for one that still sends.
func (m *machine) showEncoders(now units.Instant, camera string) {
	if c := m.cameras[camera]; c != nil {
		for _, s := range c.sources {
			s.askedAt = now
			s.tellOfEncoder(now, false)
		}
	}
}

// sendKeepsakes gives the camera's steered publishers what is remembered of its stock ones.
func (c *camera) sendKeepsakes(now units.Instant) {
	kept := c.retell(now, mostKept)
	if len(kept) == 0 {
		return
	}
	for i := range kept {
		kept[i].Contender.Name = "" // its Badge has the digest
	}
	text, _ := json.Marshal(kept)
	if len(text) > keepsakeSize { // only twins need their badges
		for i := range kept {
			kept[i].Encoder.Badge = session.Badge{}
		}
		text, _ = json.Marshal(kept)
	}
	for _, s := range c.sources {
		if s.steered && s.epoch != control.Standby && len(text) <= keepsakeSize {
			c.r.send(s.id, control.KindKeepsake, control.Keepsake{Kept: text})
		}
	}
}

func (c *camera) takeKeepsake(now, arrived units.Instant, keepsake control.Keepsake) {
	kept, _ := decode[[]report](c.r, keepsake.Kept)
	c.r.learn(now, before(arrived, keepsake.HeldMs), c.name, kept[:min(len(kept), mostKept)])
}

// Mementos returns what is remembered of the cameras that have a displaced stock encoder. Mostly there are none.
func (m *machine) Mementos(now units.Instant) map[string]json.RawMessage {
	mementos := map[string]json.RawMessage{}
	for camera, rec := range m.records.byName {
		all := rec.remembered(now)
		if slices.ContainsFunc(all, func(e observation) bool { return e.yieldsTo != 0 && (e.encoder.Displaced || len(all) > 1) }) {
			mementos[camera], _ = json.Marshal(rec.retell(now, maxEncoders))
		}
	}
	return mementos
}

// TakeMemento is given one that was made so long ago.
func (r *Relay) TakeMemento(now units.Instant, camera string, memento []byte, age time.Duration) {
	kept, _ := decode[[]report](r, memento)
	r.learn(now, now.Add(-age), camera, kept)
	r.records.unasked = append(r.records.unasked, camera)
}

// askOfMementos asks, once the Bus is heard, what has happened since they were made. To ask only at an offer might be too late.
func (r *Relay) askOfMementos() {
	for _, camera := range r.records.unasked {
		r.spread(rumour{Camera: camera, Asks: true})
	}
	r.records.unasked = nil
}
