package sim_test

import (
	"testing"

	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/lab/check"
)

// About one seed in 250 breaks, so those of TestNobodyInACrowdWithNoAddressTakesTooMuchOnAnySeed do not show it.
// One that does comes first, so that the test is short while it does.
func TestNobodyInACrowdWithNoAddressTakesTooMuchOnARareSeed(t *testing.T) {
	if testing.Short() {
		t.Skip("whole scenarios take minutes")
	}
	if t.Parallel(); testkit.KnownBug(t, check.RightLayer.String()+" broke on seed") {
		return
	}
	holdsOnSeeds(t, root+"/regressions/latecomers-with-no-address.yaml", check.RightLayer, 9187, 9686)
}
