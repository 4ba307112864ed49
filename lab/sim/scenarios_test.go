package sim_test

import (
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/steadycast/steadycast/lab/check"
	"github.com/steadycast/steadycast/lab/report"
	"github.com/steadycast/steadycast/lab/scenario"
	"github.com/steadycast/steadycast/lab/sim"
)

// elsewhere lists the scenarios that a test cannot run, and why.
var elsewhere = map[string]string{
	"harrowgate.yaml": "the whole fleet takes a large machine to itself",
	"field-vans.yaml": "its traces are not in the repository",
}

func TestThePromisesHoldInTheScenarios(t *testing.T) {
	if testing.Short() {
		t.Skip("whole scenarios take minutes")
	}
	const root = "../../scenarios"
	err := fs.WalkDir(os.DirFS(root), ".", func(name string, _ fs.DirEntry, err error) error {
		if filepath.Ext(name) == ".yaml" {
			t.Run(name, func(t *testing.T) {
				if why, skip := elsewhere[name]; skip {
					t.Skip(why)
				}
				t.Parallel()
				mustHold(t, filepath.Join(root, name))
			})
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
}

func mustHold(t *testing.T, file string) {
	s, err := scenario.Load(file, scenario.Options{})
	if err != nil {
		t.Fatal(err)
	}
	judge, err := report.Begin(s, report.Options{})
	if err != nil {
		t.Fatal(err)
	}
	sim.Prepare(s, 1)
	if err := sim.Run(t.Context(), s, judge, sim.Options{}); err != nil {
		t.Fatal(err)
	}
	verdict, err := judge.Finish()
	if err != nil {
		t.Fatal(err)
	}
	broken := verdict.Broken()
	if strings.Contains(file, "rfc8867") {
		// These cases are yardsticks: how often the picture falls short in them
		// is reported, and no bar is set. It must still never be wrong.
		broken = slices.DeleteFunc(broken, func(p check.Promise) bool { return p == check.RightLayer || p == check.BaseFlows })
	}
	if len(broken) > 0 {
		var summary strings.Builder
		verdict.Summary(&summary)
		t.Error(summary.String())
	}
}
