package relay

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/control"
	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/relay/ingest"
)

// A stock encoder's backlog outlives its session, and may outlive its relay too.
// So all relays are told of it for as long as it stands, and once more when it has gone.
// Where the Bus does not reach, they ask: see audit.

// account is how far the streams of one stock encoder are behind.
type account struct {
	First   control.Run      `json:"first"`
	Streams []ingest.Arrears `json:"streams"`
	Run     control.Run      `json:"run,omitempty"`     // of the session, whose accounts
	Serial  uint32           `json:"serial,omitempty"`  // are counted
	AgoMs   int64            `json:"ago_ms,omitempty"`  // if it is told again
	MadeMs  int64            `json:"made_ms,omitempty"` // by its maker's clock, from any origin
	Own     bool             `json:"own,omitempty"`     // its maker is the relay that has it, or tells it

	// at is the latest that it can have been made. Whatever that is out by is forgiven, so the earliest is kept.
	at   units.Instant
	from session.Address // its maker, if that has told of it by the Bus
}

// tellOfArrears says no more of an encoder that has long been silent, which may have come back elsewhere.
func (s *source) tellOfArrears(now units.Instant) {
	if s.first == 0 || now.Sub(s.heard) > 2*goneAfter {
		return
	}
	r, a := s.camera.r, account{First: s.first, Streams: s.ingest.Arrears(now)}
	if s.owing || len(a.Streams) > 0 {
		s.accounts++
		a.Run, a.Serial, a.MadeMs, a.Own = s.run, s.accounts, now.Sub(0).Milliseconds(), true
		r.ledger.note(now, s.camera.name, a)
		r.spread(rumour{Camera: s.camera.name, Arrears: &a})
	}
	s.owing = len(a.Streams) > 0
}

// remindOfArrears answers a relay that has an offer for the name, and may have only just started.
func (r *Relay) remindOfArrears(now units.Instant, camera string) {
	for _, a := range slices.Clone(r.ledger.of(now, camera)) {
		if a = a.retold(now); len(a.Streams) > 0 {
			r.spread(rumour{Camera: camera, Arrears: &a})
		}
	}
}

func (a account) retold(now units.Instant) account {
	a.AgoMs = max(1, now.Sub(a.at).Milliseconds())
	return a
}

// Accounts is what a relay remembers of stock encoders that were behind, by camera.
type Accounts map[string][]account

// Accounts returns those of one camera, or of all if none is named.
func (m *machine) Accounts(now units.Instant, camera string) Accounts {
	names, all := []string{camera}, Accounts{}
	if camera == "" {
		names = slices.Collect(maps.Keys(m.ledger))
	}
	for _, name := range names {
		for _, a := range m.ledger.of(now, name) {
			all[name] = append(all[name], a.retold(now))
		}
	}
	return all
}

// Travelled allows for the time that accounts took to get here. That is only an estimate,
// so it is not made for those at second hand, which would grow older each time that they went round.
func (all Accounts) Travelled(d time.Duration) {
	const rounded = 2 * time.Millisecond // what whole milliseconds and madeBy would forgive at every move
	for _, accounts := range all {
		for i := range accounts {
			if accounts[i].Own {
				accounts[i].AgoMs += (d + rounded).Milliseconds()
			}
		}
	}
}

// TakeAccounts takes what another relay's Accounts has just returned.
func (r *Relay) TakeAccounts(now units.Instant, all Accounts) {
	for camera, accounts := range all {
		for _, a := range accounts[:min(len(accounts), maxEncoders)] {
			r.hearOfArrears(now, camera, a)
		}
	}
}

// Creditors returns the peers that the Bus says have an encoder behind. It does not say how long that word takes.
func (m *machine) Creditors(now units.Instant) (peers []session.Address) {
	for _, accounts := range m.ledger {
		for _, a := range accounts {
			if a.from != "" && len(a.Streams) > 0 && now.Sub(a.at) < slowestBus && !slices.Contains(peers, a.from) {
				peers = append(peers, a.from)
			}
		}
	}
	return peers
}

// hearOfArrears takes a peer's account. One that is told again is an answer, which the encoder's video may have outrun.
func (r *Relay) hearOfArrears(now units.Instant, camera string, a account) {
	a.Own = false
	at := r.ledger.note(now, camera, a)
	paid := slices.ContainsFunc(r.ledger[camera], func(o account) bool { return o.Run == a.Run && a.addsNothingTo(o) && len(o.Streams) == 0 })
	if c := r.cameras[camera]; c != nil && a.AgoMs != 0 && !paid {
		c.r.apartOn(now, func(now units.Instant) {
			for _, s := range c.sources {
				if s.first != 0 {
					s.ingest.InheritLate(now, at, a.Streams)
				}
			}
		})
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
// One that has been paid off is kept too, or a peer that missed that would bring the debt back.
type ledger map[string][]account

func (l ledger) of(now units.Instant, camera string) []account {
	all := slices.DeleteFunc(l[camera], func(a account) bool { return now.Sub(a.at) > rememberFor })
	if len(all) == 0 {
		delete(l, camera)
	} else {
		l[camera] = all
	}
	return all
}

// note returns when the account was made, as nearly as is known.
func (l ledger) note(now units.Instant, camera string, a account) units.Instant {
	a.at = before(now, a.AgoMs)
	for i := range l[camera] {
		if o := &l[camera][i]; o.Run == a.Run && o.First == a.First && !o.Own {
			a.at, o.at, a.from = a.madeBy(*o), o.madeBy(a), cmp.Or(a.from, o.from)
		}
	}
	if len(l) == maxNames && l[camera] == nil {
		for other := range l {
			l.of(now, other)
		}
		if len(l) == maxNames {
			return a.at
		}
	}
	same := func(o account) bool { return o.First == a.First }
	if a.AgoMs != 0 && slices.ContainsFunc(l[camera], a.addsNothingTo) {
		return a.at
	}
	a.Streams = slices.Clone(a.Streams[:min(len(a.Streams), maxClocks)])
	all := append(slices.DeleteFunc(l.of(now, camera), same), a)
	l[camera] = all[max(len(all)-maxEncoders, 0):]
	return a.at
}

// madeBy dates an account by another of the same debt, if that one came more quickly.
func (a account) madeBy(o account) units.Instant {
	const drift = 500 // one part in so many is more than two clocks part by
	apart := a.MadeMs - o.MadeMs
	if a.MadeMs == 0 || o.MadeMs == 0 || len(a.Streams) == 0 || len(o.Streams) == 0 || max(apart, -apart) > rememberFor.Milliseconds() {
		return a.at
	}
	d := time.Duration(apart) * time.Millisecond
	return min(a.at, o.at.Add(d+d.Abs()/drift))
}

// addsNothingTo reports whether an account that is told again is no newer than o. Each telling makes it seem a little newer.
func (a account) addsNothingTo(o account) bool {
	if o.Run == a.Run {
		return o.First == a.First && a.Serial <= o.Serial
	}
	return o.First == a.First && a.at <= o.at
}
