package relay

import (
	"slices"

	"github.com/steadycast/steadycast/internal/control"
	"github.com/steadycast/steadycast/internal/ingest"
	"github.com/steadycast/steadycast/internal/units"
)

// A stock encoder's backlog outlives its session, and may outlive its relay too.
// So all relays are told of it for as long as it stands, and once more when it has gone.

// account is how far the streams of one stock encoder are behind.
type account struct {
	First   control.Run      `json:"first"`
	Streams []ingest.Arrears `json:"streams"`
	AgoMs   int64            `json:"ago_ms,omitempty"` // if it is told again
	at      units.Instant
}

// tellOfArrears says no more of an encoder that has long been silent, which may have come back elsewhere.
func (s *source) tellOfArrears(now units.Instant) {
	if s.first == 0 || now.Sub(s.heard) > 2*goneAfter {
		return
	}
	r, a := s.camera.r, account{First: s.first, Streams: s.ingest.Arrears(now)}
	if s.owing || len(a.Streams) > 0 {
		r.ledger.note(now, s.camera.name, a)
		r.spread(rumour{Camera: s.camera.name, Contender: s.describe(now), Arrears: &a})
	}
	s.owing = len(a.Streams) > 0
}

// remindOfArrears answers a relay that has an offer for the name, and may have only just started.
func (r *Relay) remindOfArrears(now units.Instant, camera string) {
	if r.config.Siblings.Lends(camera) {
		return
	}
	for _, a := range slices.Clone(r.ledger.of(now, camera)) {
		a.AgoMs = max(1, now.Sub(a.at).Milliseconds())
		r.spread(rumour{Camera: camera, Arrears: &a})
	}
}

// inherit tells a stock source's session how far behind the others under its name were. One that is
// still open here may be the same encoder's, and may have fallen behind since it was last told of.
func (s *source) inherit(now units.Instant) {
	for _, a := range s.camera.r.ledger.of(now, s.camera.name) {
		s.ingest.Inherit(a.at, a.Streams)
	}
	for _, other := range s.camera.sources {
		if other.first != 0 {
			s.ingest.Inherit(now, other.ingest.Arrears(now))
		}
	}
}

// ledger has the accounts that a relay remembers, by camera. The one last heard of comes last.
type ledger map[string][]account

func (l ledger) of(now units.Instant, camera string) []account {
	all := slices.DeleteFunc(l[camera], func(a account) bool { return len(a.Streams) == 0 || now.Sub(a.at) > rememberFor })
	if len(all) == 0 {
		delete(l, camera)
	} else {
		l[camera] = all
	}
	return all
}

func (l ledger) note(now units.Instant, camera string, a account) {
	if len(l) == maxNames && l[camera] == nil {
		for other := range l {
			l.of(now, other)
		}
		if len(l) == maxNames {
			return
		}
	}
	same := func(o account) bool { return o.First == a.First }
	if a.AgoMs != 0 && slices.ContainsFunc(l[camera], same) { // what it was told at first hand is as new
		return
	}
	a.at, a.Streams = before(now, a.AgoMs), slices.Clone(a.Streams[:min(len(a.Streams), maxClocks)])
	all := append(slices.DeleteFunc(l.of(now, camera), same), a)
	l[camera] = all[max(len(all)-maxEncoders, 0):]
}
