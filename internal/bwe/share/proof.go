package share

import (
	"github.com/steadycast/steadycast/internal/media"
	"github.com/steadycast/steadycast/internal/units"
)

// Proof is what a member carries from one relay to the next, so that a failover moves nobody.
type Proof struct {
	Company     int8
	Fair, Extra media.Layer
}

// Save returns the member's Proof.
func (m *Member) Save() Proof { return Proof{m.company.signs, m.fair, m.seat.allowed(m.heard, m.fair)} }

// Resume takes up what another relay saved.
func (m *Member) Resume(now units.Instant, p Proof) {
	layer := func(l media.Layer) media.Layer { return min(max(l, media.Base), media.MaxLayers-1) }
	m.company.resume(p.Company)
	m.fair, m.next = layer(p.Fair), layer(p.Fair)
	m.seat.grant(now.Add(-trial), layer(p.Extra))
	m.seat.confirmed = true
	m.seat.counted = now.Add((expiry + 1) * turn)
}
