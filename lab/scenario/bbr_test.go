package scenario

import (
	"testing"

	"github.com/steadycast/steadycast/lab/netem"
)

func TestAReportIsWarnedOfSeveralBBRFlows(t *testing.T) {
	for cross, want := range map[netem.Cross]int{{Flavour: netem.BBR, Flows: 1}: 0, {Flavour: netem.BBR, Flows: 2}: 1, {Flows: 2}: 0} {
		s := Scenario{Links: []Link{{Spec: netem.Spec{Reverse: netem.Lane{Cross: []netem.Cross{cross}}}}}}
		if got := s.ModelCaveats(); len(got) != want {
			t.Errorf("beside %+v it says %q", cross, got)
		}
	}
}
