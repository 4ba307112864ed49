package overview

import (
	"cmp"
	"slices"
	"time"

	"github.com/steadycast/steadycast/internal/protocol/gateways"
)

// Gateway is one as the cluster last heard it.
type Gateway struct {
	gateways.Report
	Holder  string `json:"holder,omitempty"` // its token's name
	HeardMs int64  `json:"heard_ms"`         // ago
}

const (
	gatewaySilence = 10 * time.Second
	// gatewayTurn is how often a gateway reports to the next relay in turn.
	gatewayTurn = 500 * time.Millisecond
)

// latestGateways keeps the last word of each, by zone and name.
func latestGateways(reports []Report) (all []Gateway) {
	for _, r := range reports {
		all = append(all, r.Gateways...)
	}
	slices.SortFunc(all, func(a, b Gateway) int {
		return cmp.Or(cmp.Compare(a.Name, b.Name), cmp.Compare(a.Holder, b.Holder), cmp.Compare(a.HeardMs, b.HeardMs))
	})
	all = slices.CompactFunc(all, func(a, b Gateway) bool { return a.Name == b.Name && a.Holder == b.Holder })
	slices.SortStableFunc(all, func(a, b Gateway) int { return cmp.Compare(a.Zone, b.Zone) })
	return all
}

// MarkSilentGateways takes the number of relays in the whole cluster. A gateway may have spent its turns on those that have not answered here.
func (c *Cluster) MarkSilentGateways(relays int) {
	for _, r := range c.Relays {
		if r.Error == "" {
			relays--
		}
	}
	limit := gatewaySilence + time.Duration(max(0, relays))*gatewayTurn
	for i, g := range c.Gateways {
		if g.State != gateways.Stopped && g.HeardMs > limit.Milliseconds() {
			c.Gateways[i].State = gateways.Silent
		}
	}
}
