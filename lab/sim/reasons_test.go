package sim_test

import (
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/protocol/control"
	"github.com/steadycast/steadycast/internal/protocol/media"
	"github.com/steadycast/steadycast/internal/relay"
	"github.com/steadycast/steadycast/lab/check"
	"github.com/steadycast/steadycast/lab/scenario"
	"github.com/steadycast/steadycast/lab/sim"
)

func TestAReasonClaimsNoMoreThanIsKnown(t *testing.T) {
	for _, tc := range []struct {
		rule, scenario string
		given, never   control.Why
	}{
		{"a shared link that nobody has stated is only suspected", `
links:
  office: {shared: true, capacity: 8Mbps, delay: 10ms}
cameras:
  - {name: cam}
viewers:
  - {name: v, count: 4, path: [office], watch: {cameras: cam}}`, control.MaybeShared, control.Shared},
		{"a layer that cannot arrive is not the best picture", `
links:
  thin: {capacity: 500kbps, delay: 30ms}
cameras:
  - {name: cam, layers: [2.5Mbps]}
viewers:
  - {name: v, path: [thin], watch: {cameras: cam}, join: {over: 0s}}`, control.Undelivered, control.Best},
	} {
		s := testkit.Must(scenario.Parse("reasons.yaml", []byte("duration: 30s"+tc.scenario), scenario.Options{}))
		times := map[control.Why]int{}
		err := sim.Run(t.Context(), s, check.New(s), sim.Options{Workers: 1, Observe: func(at time.Duration, _, _ int, v relay.ViewerState) {
			if at > 2*time.Second { // by when reports have shown the first frames' fate
				times[v.Why]++
			}
		}})
		if err != nil || times[tc.given] == 0 || times[tc.never] > 0 {
			t.Errorf("%s: the reasons were %v, and the error %v", tc.rule, times, err)
		}
	}
}

func TestAPictureThatKeepsBreakingOffIsNotSaidToBeStarting(t *testing.T) {
	s := testkit.Must(scenario.Parse("reasons.yaml", []byte(`
duration: 30s
links:
  thin: {capacity: 60kbps, delay: 20ms}
cameras:
  - {name: cam}
viewers:
  - {name: v, path: [thin], watch: {cameras: cam}, join: {over: 0s}}`), scenario.Options{}))
	times := map[control.Why]int{}
	err := sim.Run(t.Context(), s, check.New(s), sim.Options{Workers: 1, Observe: func(at time.Duration, _, _ int, v relay.ViewerState) {
		if at > 10*time.Second && v.Layer == media.NoLayer {
			times[v.Why]++
		}
	}})
	if err != nil || times[control.Undelivered] == 0 || times[control.Starting] > 0 {
		t.Errorf("with no layer the reasons were %v, and the error %v", times, err)
	}
}
