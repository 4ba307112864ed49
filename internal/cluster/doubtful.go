package cluster

import (
	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/session"
)

// doubtful is the only peers that can be out of reach, or need to be asked after, for a short while to come.
// Reviews, Probe and Poll go through those many times a second, and through no others.
type doubtful struct {
	peers []*peer
	until units.Instant
	// Those that it was chosen from.
	shape   uint64
	members int
}

func (ps *Peers) doubtfulHolds(at units.Instant) bool {
	d := &ps.doubtful
	return at < d.until && d.shape == ps.shape && d.members == len(ps.all)
}

// reviewDoubtful leaves out each peer whose last beat and last answer will both still count when the list expires.
func (ps *Peers) reviewDoubtful(now units.Instant) {
	d := &ps.doubtful
	if ps.doubtfulHolds(now.Add(lapseNotice)) {
		return
	}
	*d = doubtful{d.peers[:0], now.Add(AnswerTimeout / 2), ps.shape, len(ps.all)}
	for _, p := range ps.all {
		c := &p.contact
		quiet := !ps.current(d.until, p) || c.Since != 0 && d.until.Sub(max(c.AnsweredAt, c.Since)) > AnswerTimeout
		if quiet || p.gone || c.unheard || p.standing == Retired || p.aliasOf != "" {
			d.peers = append(d.peers, p)
		}
	}
}

// doubted returns at least the peers that are doubtful, by address.
func (ps *Peers) doubted(now units.Instant) []*peer {
	if ps.doubtfulHolds(now) {
		return ps.doubtful.peers
	}
	return ps.all
}

// OutOfReach returns the peers whose State is Unreachable or worse, by address.
func (ps *Peers) OutOfReach(now units.Instant) []session.Address {
	return addresses(ps.doubted(now), func(p *peer) bool { return ps.state(now, p) >= Unreachable })
}
