package sim_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/testkit"
)

func TestADelayedPictureCrossesAnEdgesLinkOfTwoSatellites(t *testing.T) {
	for _, roundTrip := range []time.Duration{time.Second, 1300 * time.Millisecond, 1600 * time.Millisecond, 1900 * time.Millisecond} {
		t.Run(roundTrip.String(), func(t *testing.T) {
			t.Parallel()
			far := strings.NewReplacer("delay: 300ms", fmt.Sprint("delay: ", roundTrip/2), "deadline: 3s", "deadline: 5s")
			file := filepath.Join(t.TempDir(), "far.yaml")
			testkit.Must(0, os.WriteFile(file, []byte(far.Replace(string(testkit.Must(os.ReadFile("testdata/delayed-edge.yaml"))))), 0o600))
			onDelayedSeeds(t, 1, func(t *testing.T, seed uint64) {
				s, _, seen := runDelayed(t, file, seed, asWritten)
				for i, v := range s.Viewers {
					if stops := seen.all[i]; len(stops) > 0 && stops[len(stops)-1].To > 5*time.Second+15*roundTrip {
						t.Errorf("%s had no picture at %v", v.Name, stops)
					}
				}
			})
		})
	}
}
