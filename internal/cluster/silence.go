package cluster

import (
	"slices"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/token"
)

// Silence is who could have a publisher of which this relay has not heard. The zero Silence is nobody.
type Silence struct {
	member bool
	edges  []token.Pass
}

// Silence returns who is silent now. A member that answers only when asked counts, since it would not tell of a new publisher.
func (n *Node) Silence(now units.Instant) Silence {
	silent := func(p *peer) bool {
		excused := p.standing == Removed || p.said.down || n.onlyAName(p)
		state := n.state(now, p)
		return !excused && state != Alive && state != Alias
	}
	return Silence{member: !n.KnowsAllMembers() || slices.ContainsFunc(n.all, silent), edges: n.SilentEdges(now)}
}

// MayHide reports whether a publisher could be sending under a camera's name, unheard of.
func (s Silence) MayHide(camera string) bool {
	return s.member || slices.ContainsFunc(s.edges, func(edge token.Pass) bool { return edge.MayPublish(camera) })
}
