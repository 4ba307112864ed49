package cluster

import (
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/session"
)

// State is what all the evidence says of a peer: its beats, its session, and what answers at its address.
// From Unreachable on, nothing can be had from it.
type State uint8

// The states.
const (
	// Alive: its beats come on time, and have told of all its cameras.
	Alive State = iota
	// Suspect: it has missed a beat, or is new or back and its roster has yet to come. Or no beats get here at all.
	Suspect
	// Unheard: it answers on a session, though its beats stopped, and no roster has come since.
	Unheard
	// Alias: what answers there is known by another address.
	Alias
	// Unreachable: it does not answer. It is dead, or beyond a cut.
	Unreachable
	// Lost: it has been unreachable for so long that its cameras are no longer listed.
	Lost
	// Stranger: some other web server has its address, so no client may be sent there.
	Stranger
)

const (
	// AnswerTimeout is how long a session to a peer may be silent.
	AnswerTimeout = 900 * time.Millisecond
	// LostAfter is as long as a silent camera stays listed by its own relay.
	LostAfter = 10 * time.Second
	// A peer that answers after a silence of regainAfter is given as long again for its beats to come too.
	regainAfter = 1500 * time.Millisecond
	// One that is gone, and has failed to answer, is dialled again this often.
	probeEvery = 5 * time.Second
)

// Contact is the evidence of the session that a relay keeps to some of its peers. It is zero for the rest.
type Contact struct {
	Since, NeededAt units.Instant // when the session was first needed, and last
	DialledAt       units.Instant
	AnsweredAt      units.Instant
	RegainedAt      units.Instant // when the peer last answered after a silence
	failed          bool          // a session ended in silence, and none has answered since
	alias           bool
	unheard         bool // it has answered while gone, since its last roster
}

// Answers reports whether the peer has just answered.
func (c Contact) Answers(now units.Instant) bool {
	return c.AnsweredAt != 0 && now.Sub(c.AnsweredAt) < AnswerTimeout
}

// Hearing is how well the relay itself can hear, which tempers what it makes of a peer's silence.
type Hearing struct {
	ContactAt units.Instant // when any peer was last heard on a session
	WokeAt    units.Instant // from a stall
	CutAt     units.Instant // since when it is cut off from all, or zero
}

// State returns a peer's. That of a relay which is not known is Suspect.
func (ps *Peers) State(now units.Instant, relay session.Address) State {
	if p := ps.byAddress[relay]; p != nil {
		return ps.state(now, p)
	}
	return Suspect
}

func (ps *Peers) state(now units.Instant, p *peer) State {
	c, current := p.contact, ps.current(now, p)
	answers, silentSince := c.Answers(now), max(c.AnsweredAt, c.Since)
	switch {
	case answers && c.alias:
		return Alias
	case answers && c.unheard:
		return Unheard
	case answers:
	case !current && p.listener == OtherServer:
		return Stranger
	// A peer is gone only while some other is heard, so the last one to die never is.
	case !current && (!p.known || ps.Alone(now) || p.gone && c.failed), !current && !p.gone && c.Since != 0 && now.Sub(silentSince) > LostAfter:
		return Lost
	case p.gone, now.Sub(c.NeededAt) < AnswerTimeout && now.Sub(max(silentSince, ps.hearing().WokeAt)) > AnswerTimeout:
		return Unreachable
	}
	if ps.inSync(now, p) {
		return Alive
	}
	return Suspect
}

// inSync reports whether a peer's beats are telling of all its cameras. They may, though no session to it opens.
func (ps *Peers) inSync(now units.Instant, p *peer) bool {
	late := !p.Draining && ps.overdue(now, p.heardAt)
	unlisted := (p.outdated || p.lapsed) && p.Cameras > 0 || p.contact.unheard
	return ps.current(now, p) && !late && !unlisted && !ps.Deaf(now)
}

// Unheard returns the peers that are, by address.
func (ps *Peers) Unheard(now units.Instant) []session.Address {
	return addresses(ps.unheard, func(p *peer) bool { return ps.state(now, p) == Unheard })
}

// WithoutStrangers returns the relays that clients may be sent to, and leaves its argument as it is.
func (ps *Peers) WithoutStrangers(now units.Instant, relays []session.Address) []session.Address {
	if !ps.anyStranger {
		return relays
	}
	var safe []session.Address
	for _, relay := range relays {
		if ps.State(now, relay) != Stranger {
			safe = append(safe, relay)
		}
	}
	return safe
}

// Isolated reports whether no beats are heard, though there are peers to hear.
func (ps *Peers) Isolated(now units.Instant) bool {
	return len(ps.list) > 0 && ps.overdue(now, ps.lastHeard)
}

// Deaf reports whether news of cameras may not be getting here. A cut shows a second before beats are missed.
func (ps *Peers) Deaf(now units.Instant) bool {
	return ps.Isolated(now) || ps.SilentSince() < ps.hearing().CutAt
}

// Alone reports whether no peer has been heard for a long while, by any means.
func (ps *Peers) Alone(now units.Instant) bool {
	return now.Sub(max(ps.SilentSince(), ps.hearing().ContactAt)) > LostAfter
}

// SilentSince returns when any beat was last heard, or else when this relay started.
func (ps *Peers) SilentSince() units.Instant { return max(ps.lastHeard, ps.started) }

// AllLeft reports whether every peer has said goodbye, and is no longer heard.
func (ps *Peers) AllLeft(now units.Instant) bool {
	for _, p := range ps.list {
		if !p.Draining || ps.current(now, p) || p.contact.Answers(now) {
			return false
		}
	}
	return true
}

// Contact returns the evidence of the session to a peer.
func (ps *Peers) Contact(relay session.Address) Contact { return ps.find(relay).contact }

// Need notes that a session to a peer is wanted.
func (ps *Peers) Need(now units.Instant, relay session.Address) {
	c := &ps.find(relay).contact
	if c.NeededAt = now; c.Since == 0 {
		c.Since = now
	}
}

// Dialled notes that one is being opened.
func (ps *Peers) Dialled(now units.Instant, relay session.Address) {
	ps.find(relay).contact.DialledAt = now
}

// Reached notes that a peer has answered on it, and reports whether that ends a silence.
func (ps *Peers) Reached(at units.Instant, relay session.Address) (regained bool) {
	p := ps.find(relay)
	c := &p.contact
	if regained = at.Sub(max(c.AnsweredAt, c.Since)) > regainAfter; regained {
		c.RegainedAt = at
	}
	if c.AnsweredAt, c.failed = at, false; p.gone && !c.alias {
		p.heardOn = ps.busTime // it stays gone, but is not forgotten
	}
	return regained
}

// Ended notes that the session has closed, or never opened.
func (ps *Peers) Ended(now units.Instant, relay session.Address) {
	c := &ps.find(relay).contact
	c.failed, c.alias = !c.Answers(now), false
}

// Release forgets a session that is no longer needed, unless its failure is what shows the peer to be Lost.
func (ps *Peers) Release(relay session.Address) (released bool) {
	p := ps.find(relay)
	if released = !p.gone || !p.contact.failed; released {
		p.contact = Contact{}
	}
	return released
}

// Probe calls dial for each peer that is gone, since only a session can tell one that is Unheard from one that is Lost.
func (ps *Peers) Probe(now units.Instant, dial func(session.Address)) {
	ps.unheard = ps.unheard[:0]
	for _, p := range ps.doubted(now) {
		if !p.known {
			continue
		}
		c := &p.contact
		if p.gone && (!c.failed || now.Sub(c.DialledAt) >= probeEvery) && ps.hasTurnToProbe(now, p) {
			dial(p.Address)
		}
		answersAlone := p.gone && c.Answers(now) && now.Sub(c.RegainedAt) > regainAfter
		if c.unheard = (c.unheard || answersAlone) && p.outdated && !c.alias; c.unheard {
			ps.unheard = append(ps.unheard, p)
		}
	}
}
