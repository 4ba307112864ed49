package sim_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/steadycast/steadycast/lab/sim"
)

// A relay that has healed is a refuge for clients before the others have dialled it again. In that moment relay 0 hears only relay 1.
func TestAHiccupOfItsLastPeerDrivesNobodyFromARelay(t *testing.T) {
	for _, after := range []time.Duration{300 * time.Millisecond, 500 * time.Millisecond} {
		t.Run(fmt.Sprint(after), func(t *testing.T) {
			faults := fmt.Sprintf("faults:\n  - {at: 12s, do: isolate, relay: 2, from: cluster, for: 5s}\n  - {at: %v, do: pause, relay: 1, for: 300ms}\n", 17*time.Second+after)
			g := runGrey(t, 20, greyZones+smallFleet+faults, sim.Options{})
			sound := g.relay(16, 0).Address
			for i, camera := range g.at[16].Cameras {
				if camera.Relay == sound && g.at[20].Cameras[i].Relay != sound {
					t.Errorf("camera %d has left it", i)
				}
			}
			for i, v := range g.at[16].Viewers {
				if v.Relay == sound && g.at[20].Viewers[i].Relay != sound {
					t.Errorf("viewer %d has left it", i)
				}
			}
		})
	}
}
