package share

import (
	"github.com/steadycast/steadycast/internal/media"
	"github.com/steadycast/steadycast/internal/units"
)

// Proof is what a member carries from one relay to the next, so that a failover moves nobody.
type Proof struct {
	Company int8
	Layer   media.Layer
}

// Save returns the member's Proof.
func (m *Member) Save() Proof { return Proof{m.company.signs, m.fair} }

// Resume takes up what another relay saved.
func (m *Member) Resume(now units.Instant, p Proof) {
	m.company.resume(p.Company)
	m.fair = min(max(p.Layer, media.Base), media.MaxLayers-1)
	m.next, m.seat.counted = m.fair, now.Add((expiry+1)*turn)
}
