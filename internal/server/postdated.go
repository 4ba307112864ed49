package server

import (
	"slices"
	"sync"
	"time"

	"github.com/steadycast/steadycast/internal/protocol/revocation"
	"github.com/steadycast/steadycast/internal/protocol/token"
)

const mostPostdated = 1 << 16

// postdated is the newest tokens that were shown before their own iat, as they are when an issuer's clock is ahead.
// A name's revocation goes by that date, and so would miss them.
type postdated struct {
	mu   sync.Mutex
	seen []sighted // the oldest first
	ids  map[string]bool
	// fresh has those that were shown here, until peers are told. It drops what does not fit.
	fresh chan sighted
}

type sighted struct {
	pass token.Pass
	at   time.Time
}

// note takes a token that is shown to a relay which has a list. A revocation is dated by the later of two clocks, so
// the sighting is dated after the one that is in force, or the name's new token would pass for one that it had missed.
func (p *postdated) note(now time.Time, pass token.Pass, list *revocation.List) {
	if pass.Subject == "" || !pass.Issued.After(now) {
		return
	}
	if e, ok := list.Find(revocation.Name, pass.Subject); ok && now.Unix() <= e.At {
		now = time.Unix(e.At+1, 0)
	}
	if p.add(now, pass) {
		select {
		case p.fresh <- sighted{pass, now}:
		default:
		}
	}
}

// add reports whether a token was not known.
func (p *postdated) add(now time.Time, pass token.Pass) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	switch {
	case p.ids[pass.ID]:
		return false
	case p.ids == nil:
		p.ids = map[string]bool{}
	case len(p.seen) == mostPostdated:
		delete(p.ids, p.seen[0].pass.ID)
		p.seen = p.seen[1:]
	}
	pass.Grant = token.Grant{}
	p.seen, p.ids[pass.ID] = append(p.seen, sighted{pass, now}), true
	return true
}

func (p *postdated) sightings() []sighted {
	p.mu.Lock()
	defer p.mu.Unlock()
	return slices.Clone(p.seen)
}

// missedBy revokes those that were seen before their names' revocations. It is for a relay that learns of one at second hand.
func (p *postdated) missedBy(list *revocation.List) *revocation.List {
	p.mu.Lock()
	defer p.mu.Unlock()
	var missed []revocation.Entry
	for _, s := range p.seen {
		if e, ok := list.Find(revocation.Name, s.pass.Subject); ok && s.at.Unix() <= e.At && e.Misses(s.pass) {
			missed = append(missed, e.Of(s.pass))
		}
	}
	return revocation.Of(missed...)
}

// passes returns those of the open sessions.
func (ss *sessions) passes() (all []token.Pass) {
	ss.mu.Lock()
	defer ss.mu.Unlock()
	for _, r := range ss.byID {
		all = append(all, r.pass)
	}
	return all
}
