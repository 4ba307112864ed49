package sim

import (
	"fmt"
	"testing"
)

// comesBack plays a spell on several seeds, and wants everybody back in time on each.
func comesBack(t *testing.T, text string) {
	t.Helper()
	for seed := 1; seed <= 5 && (seed == 1 || !testing.Short()); seed++ {
		if missed, wrong := newSpell(fmt.Sprintf("seed: %d\nduration: 3m\n%s", seed, text)).play(); len(missed)+len(wrong) > 0 {
			t.Errorf("seed %d: %v %v", seed, missed, wrong)
		}
	}
}

func TestACameraThatRestartsWhileALinkCarriesNothingIsShownAgain(t *testing.T) {
	comesBack(t, `
# quit 20s 2s
# calm 30s
links:
  mast: {delay: 10ms}
  van: {capacity: 2Mbps, delay: 15ms, steps: [{at: 8s, capacity: 80kbps}, {at: 30s, capacity: 2Mbps}]}
cameras:
  - {name: drone, path: [mast]}
viewers:
  - {name: crew, path: [van], watch: {cameras: drone}}
`)
}
