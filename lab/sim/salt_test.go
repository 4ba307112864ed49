package sim_test

import (
	"reflect"
	"strings"
	"testing"

	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/lab/check"
	"github.com/steadycast/steadycast/lab/scenario"
	"github.com/steadycast/steadycast/lab/sweep"
)

func TestASaltRedrawsTheLuckAndRepeats(t *testing.T) {
	s := testkit.Must(scenario.Parse("salt.yaml", []byte(`
duration: 10s
links:
  wifi: {capacity: 5Mbps, delay: 20ms, jitter: 3ms, loss: {rate: 1%}}
cameras:
  - {name: cam}
viewers:
  - {name: v, count: 2, path: [wifi], watch: {cameras: cam}}
`), scenario.Options{}))
	with := func(salt string) (*check.Result, error) {
		t.Setenv("STEADYCAST_SALT", salt)
		return sweep.Judge(t.Context(), s, nil)
	}
	for _, tc := range []struct {
		a, b string
		same bool
	}{{"", "0", true}, {"7", "7", true}, {"0", "7", false}, {"7", "8", false}} {
		if same := reflect.DeepEqual(testkit.Must(with(tc.a)), testkit.Must(with(tc.b))); same != tc.same {
			t.Errorf("salts %q and %q give the same result: %v, want %v", tc.a, tc.b, same, tc.same)
		}
	}
	if _, err := with("pepper"); err == nil || !strings.Contains(err.Error(), "STEADYCAST_SALT") {
		t.Errorf("a salt that is no number gives %v", err)
	}
}
