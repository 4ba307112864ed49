package sim_test

import (
	"fmt"
	"testing"

	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/lab/check"
	"github.com/steadycast/steadycast/lab/scenario"
)

// The relays are too full to take each other's viewers, who each have a link of their own that carries the top layer.
const twoFullRelays = `
duration: 36s
relays: 2
relay_capacity: 18
links:
  line: {capacity: [8Mbps, 30Mbps], delay: [5ms, 30ms]}
  nat: {shared: true, nat: true}
cameras: [{name: cam, count: 8, path: [line], layers: [300kbps, 1.2Mbps]}]
viewers: [{name: v, count: 32, path: [%sline], watch: {cameras: cam}}]
faults: [{at: 20s, do: degrade, relay: 0, egress: 8Mbps, queue: 40ms, for: 600ms}]`

func TestLayersAreSoonBackAfterAHiccupOfTheRelaysNetwork(t *testing.T) {
	t.Parallel()
	for addresses, nat := range map[string]string{"apart": "", "shared": "nat, "} {
		t.Run(addresses, func(t *testing.T) {
			t.Parallel()
			p := runPlaced(t, parse(t, fmt.Sprintf(twoFullRelays, nat)))
			if before, hit := p.onBase(20), p.onBase(21); before > 0 || hit < 8 {
				t.Fatalf("%d viewers were on the base layer before the fault, and %d after it", before, hit)
			}
			for second := 24; second < 36; second++ {
				if low := p.onBase(second); low > 0 {
					t.Errorf("at %d s %d viewers are on the base layer", second, low)
				}
			}
			if broken := p.Promises[check.Steady.String()].Examples; len(broken) > 0 {
				t.Errorf("layers were not steady: %v", broken)
			}
		})
	}
}

// onBase counts the viewers of the relay that has the fault.
func (p placed) onBase(second int) (viewers int) {
	for _, v := range p.at[second].Viewers {
		if v.Layer == 0 && v.Relay == session.Address(scenario.RelayURL(0)) {
			viewers++
		}
	}
	return viewers
}
