package mesh

import (
	"cmp"
	"slices"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/session"
)

const (
	// Either relay dials, since only one may know of the other, or be able to reach its HTTP
	// side. But the one with the lower address has a headStart, and its session is kept if both do.
	headStart = 250 * time.Millisecond
	// Dials come less often as a peer stays away.
	oftenestDial, seldomestDial = 250 * time.Millisecond, 5 * time.Second
	// With mostDials peers away they come less often still, and no more than that are under way at once.
	mostDials = 64
	// A session has dialTimeout to open.
	dialTimeout = 3 * time.Second
	// Handshakes wait their turn on a crowded relay. If all dialled all at once, each would be given up before its end.
	// So such a relay has only crowdedDials under way, for the peers that have failed least, and gives each crowdedTimeout.
	crowdedDials, crowdedTimeout = 3, 8 * time.Second
)

// target is an address at which there should be a peer.
type target struct {
	address session.Address
	// name is what the relay that last answered there calls itself: an address may be an old one, or another spelling.
	name         session.Address
	missingSince units.Instant // zero while it has a session
	dialAt       units.Instant
	failures     int // dials since it last had a session
}

// SetPeers says which relays to keep a session with. Others may still dial this one.
func (m *Mesh) SetPeers(now units.Instant, relays []session.Address) {
	old := make(map[session.Address]*target, len(m.targets))
	for _, t := range m.targets {
		old[t.address] = t
	}
	m.targets, m.dialAt = m.targets[:0], now
	for _, relay := range relays {
		t := old[relay]
		if t == nil {
			if t = (&target{address: relay, name: relay}); now == m.started {
				t.missingSince = now // nobody has a head start, since nobody knows that this relay is up
			}
		}
		m.targets = append(m.targets, t)
	}
}

// Retry says that the network has mended somewhere, so peers that have long been away are worth dialling at once.
func (m *Mesh) Retry(now units.Instant) {
	for _, t := range m.targets {
		t.dialAt = min(t.dialAt, now)
	}
	m.dialAt = now
}

// dial dials the targets that have no session, and returns when to look again.
func (m *Mesh) dial(now units.Instant) units.Instant {
	linked, dialled := map[session.Address]bool{m.config.Self: true}, map[session.Address]bool{}
	opening := 0
	for _, l := range m.links {
		if linked[l.peer], dialled[l.dialled] = true, true; l.stream == nil {
			opening++
		}
	}
	var due []*target
	next, missing := units.Never, 0
	for _, t := range m.targets {
		if linked[t.name] {
			t.missingSince, t.failures = 0, 0
			continue
		}
		if missing++; t.missingSince == 0 {
			if t.missingSince = now; t.name < m.config.Self {
				t.dialAt = max(t.dialAt, now.Add(headStart))
			}
		}
		switch {
		case dialled[t.address]:
		case now < t.dialAt:
			next = min(next, t.dialAt)
		default:
			due = append(due, t)
		}
	}
	room, timeout, order := mostDials-opening, dialTimeout, func(a, b *target) int { return cmp.Compare(a.dialAt, b.dialAt) }
	if m.config.Crowded != nil && m.config.Crowded(now) {
		room, timeout = max(crowdedDials-opening, 0), crowdedTimeout
		order = func(a, b *target) int { return cmp.Compare(a.failures, b.failures) }
	}
	if len(due) > room { // the rest are looked at again when a dial ends
		slices.SortStableFunc(due, order)
		due = due[:room]
	}
	for _, t := range due {
		t.dialAt = now.Add(min(max(now.Sub(t.missingSince)/8, oftenestDial), seldomestDial) * time.Duration(1+missing/mostDials))
		l := m.add(m.config.Shell.Dial(t.address))
		l.dialled = t.address
		l.wake(now.Add(timeout))
		t.failures++
	}
	return next
}

// greeted notes that a peer has said its name on a session.
func (m *Mesh) greeted(now units.Instant, l *link) {
	m.dialAt = now
	for _, t := range m.targets {
		if t.address == l.dialled {
			t.name = l.peer
		}
	}
	for _, other := range m.links {
		if other != l && other.peer == l.peer {
			other.doubled, l.doubled = now, now
		}
	}
	if l.peer != m.config.Self {
		m.config.Joined(now, l.peer)
	} else if l.dialled != "" {
		l.giveUp()
	}
}

// prune gives up the sessions that kept makes needless. That has been heard since there were two,
// so it is not one that the peer has closed, or had before a restart.
// A relay gives up only what it dialled itself, so the two ends cannot each give up another.
func (m *Mesh) prune(kept *link) {
	for _, l := range m.links {
		if l != kept && l.peer == kept.peer && l.dialled != "" && (kept.dialled != "" || kept.peer < m.config.Self) {
			l.giveUp()
		}
	}
}

func (m *Mesh) linkTo(peer session.Address) *link {
	if i := slices.IndexFunc(m.links, func(l *link) bool { return l.peer == peer }); i >= 0 {
		return m.links[i]
	}
	return nil
}

func (m *Mesh) add(id session.ID) *link {
	l := &link{mesh: m, id: id, due: units.Never}
	m.links, m.byID[id] = append(m.links, l), l
	return l
}

// Opened says that a session is open: one that the Mesh dialled, or else one that a peer did.
func (m *Mesh) Opened(now units.Instant, id session.ID) {
	l := m.byID[id]
	if l == nil {
		l = m.add(id)
	}
	l.opened(now)
}

// Receive takes a datagram of an open session.
func (m *Mesh) Receive(now units.Instant, id session.ID, datagram []byte) {
	if l := m.byID[id]; l != nil && l.stream != nil {
		m.now = now
		l.receive(now, datagram)
	}
}

// Closed says that a session has ended, or never opened.
func (m *Mesh) Closed(now units.Instant, id session.ID) {
	if i := slices.Index(m.links, m.byID[id]); i >= 0 {
		m.links, m.dialAt = slices.Delete(m.links, i, i+1), now
		delete(m.byID, id)
	}
}
