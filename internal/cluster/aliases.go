package cluster

import (
	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/session"
)

// An address may only be another name for some relay: its old --url, or how --peers spells it. That is remembered while
// the relay is silent, or the name would be a second member, which outlasts that relay's goodbye and its removal.

// calledItself takes the name that was given by what answered at a peer's address, and reports whether that makes it an alias.
// Until the true name is known, the address is the only way there.
func (ps *Peers) calledItself(asked units.Instant, p *peer, name session.Address) (alias bool) {
	if p.aliasOf = ""; name != p.Address && (name == ps.self || ps.Knows(name)) {
		p.aliasOf, p.aliasAt, ps.doubtful.until = name, asked, 0
	}
	return p.aliasOf != ""
}

// onlyAName reports whether another member stands for a peer. A relay that is Down or Removed does so only
// while its alias is not silent, since that may have been given to a new relay beyond a cut.
func (ps *Peers) onlyAName(p *peer) bool {
	if p.aliasOf == "" || p.standing == Removed {
		return false
	}
	return !ps.aliasOfOneEnded(p) || p.listener == Nobody || p.listener == SomeRelay
}

func (ps *Peers) aliasOfOneEnded(p *peer) bool {
	of := ps.byAddress[p.aliasOf]
	return of != nil && (of.said.down || of.standing == Removed)
}

// Aliases returns the addresses that are only other names for some relay, in order.
func (ps *Peers) Aliases() []session.Address { return addresses(ps.all, ps.onlyAName) }

// TrueNames returns the relay that last answered at each alias.
func (ps *Peers) TrueNames() map[session.Address]session.Address {
	names := map[session.Address]session.Address{}
	for _, p := range ps.all {
		if p.aliasOf != "" {
			names[p.Address] = p.aliasOf
		}
	}
	return names
}

// RecallTrueNames takes those that the last process saved, once its Records have been merged.
func (ps *Peers) RecallTrueNames(now units.Instant, names map[session.Address]session.Address) {
	for alias, name := range names {
		if p := ps.byAddress[alias]; p != nil && p.heardAt == 0 && p.aliasAt == 0 && (name == ps.self || ps.byAddress[name] != nil) {
			p.aliasOf, p.aliasAt = name, now
		}
	}
}
