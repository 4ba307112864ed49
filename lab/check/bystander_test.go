package check_test

import (
	"testing"

	"github.com/steadycast/steadycast/lab/check"
	"github.com/steadycast/steadycast/lab/record"
)

func TestBystandersAreThoseWithNoFaultOnTheirPath(t *testing.T) {
	elsewhere := fault(record.Kill, 2, 40*s, 100*s)
	for _, tc := range []struct {
		rule   string
		script script
		want   check.Bystanders
	}{
		{"without a fault there are none", script{layers: plan{45 * s: none, 46 * s: top}}, check.Bystanders{}},
		{"one whose relay dies is none", killed(s), check.Bystanders{}},
		{"nor is one whose relay dies later", killed(s, also(fault(record.Kill, 2, 20*s, 100*s))), check.Bystanders{}},
		{"a drain makes none", script{faults: fault(record.Drain, 2, 40*s, 100*s)}, check.Bystanders{}},
		{"a freeze before the fault does not count", script{faults: elsewhere, layers: plan{20 * s: none, 21 * s: top}}, check.Bystanders{Count: 1}},
		{"one long after it does", script{faults: elsewhere, viewers: 3, layerOf: first(1, plan{55 * s: none, 55*s + 400*ms: top}, nil)}, check.Bystanders{Count: 3, Frozen: 1}},
	} {
		if got := tc.script.judge(t).Bystanders; got != tc.want {
			t.Errorf("%s: got %+v, want %+v", tc.rule, got, tc.want)
		}
	}
}
