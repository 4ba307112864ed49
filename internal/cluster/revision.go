package cluster

import "slices"

// Revision counts the changes to what relays say that need every member to know of them.
type Revision int

// ExpiringSeals is that of the seals with a time in them.
const ExpiringSeals Revision = 1

// AllHave reports whether every member had a Revision when it was last heard. One that has not been heard since the start may lack it.
func (ps *Peers) AllHave(r Revision) bool {
	return !slices.ContainsFunc(ps.all, func(p *peer) bool { return p.standing != Removed && p.aliasOf == "" && p.revision < r })
}
