package sim_test

import (
	"fmt"
	"path/filepath"
	"testing"

	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/lab/check"
	"github.com/steadycast/steadycast/lab/scenario"
	"github.com/steadycast/steadycast/lab/sweep"
)

// On the first two draws a short queue was forgotten in the dip. On the others a search ended just after it had proved the middle layer.
func TestViewersClimbBackAfterADipOnTheDrawsThatWereMended(t *testing.T) {
	if testing.Short() {
		t.Skip("whole scenarios take minutes")
	}
	t.Parallel()
	for _, draw := range []uint64{5, 18, 42, 99} {
		t.Run(fmt.Sprint(draw), func(t *testing.T) {
			t.Parallel()
			s := load(filepath.Join(root, "regressions/base-for-ever-after-a-dip.yaml"), scenario.Options{}).Redrawn(draw)
			if tally := testkit.Must(sweep.Judge(t.Context(), s, nil)).Promises[check.RightLayer.String()]; tally.Broke() {
				t.Error(tally.Examples)
			}
		})
	}
}
