package cluster

import "github.com/steadycast/steadycast/internal/base/units"

// Of two records of a relay's standing the later holds, and a beat has no date but its arrival. What comes just after a pause
// or a silence may have waited in a socket since that began, and its sender may have been removed meanwhile. So it is dated that early.

// pause is this relay's last.
type pause struct{ began, backlogUntil units.Instant }

// sentSince returns the earliest time at which word that is read now can have reached this relay.
func (n *Node) sentSince(now units.Instant) units.Instant {
	if lastBeat := n.nextBeat.Add(-n.Beat()); n.overdue(now, lastBeat) && now >= n.pause.backlogUntil {
		n.pause = pause{lastBeat, now.Add(n.Beat())}
	}
	if now < n.pause.backlogUntil {
		return n.pause.began
	}
	return now
}

// dateBeat returns the date of the standing that a peer's beat proves. After a silence, only beats that keep coming prove a later one.
func (n *Node) dateBeat(now units.Instant, p *peer) units.Instant {
	at := n.sentSince(now)
	if p.standing == "" || p.standingAt == onlyNamed {
		return at
	}
	if n.overdue(now, p.heardAt) {
		p.undatedUntil = now.Add(n.Beat())
	}
	switch {
	case now >= p.undatedUntil:
		return at
	case p.standing == Removed:
		return min(at, p.standingAt.Add(-lastBeats))
	}
	return min(at, p.standingAt)
}
