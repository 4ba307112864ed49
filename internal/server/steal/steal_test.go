package steal

import (
	"math"
	"testing"

	"github.com/prometheus/procfs"
)

func TestTheShareIsOfTheTimeThatWasWanted(t *testing.T) {
	before := procfs.CPUStat{User: 100, System: 50, Steal: 900, Idle: 5000}
	for _, tc := range []struct {
		rule  string
		after procfs.CPUStat
		want  float64
	}{
		{"idle cores do not count", procfs.CPUStat{User: 100.5, System: 50.5, Steal: 903, Idle: 5060}, 0.75},
		{"nor does what was stolen before", procfs.CPUStat{User: 101, System: 50, Steal: 900, Idle: 5007}, 0},
		{"one tick of an idle machine shows little", procfs.CPUStat{User: 100, System: 50, Steal: 900.01, Idle: 5008}, 0.05},
	} {
		if got := shareBetween(before, tc.after); math.Abs(got-tc.want) > 0.001 {
			t.Errorf("%s: the share is %.3f, want %.3f", tc.rule, got, tc.want)
		}
	}
}
