package sim_test

import (
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/steadycast/steadycast/lab/report"
	"github.com/steadycast/steadycast/lab/scenario"
	"github.com/steadycast/steadycast/lab/sim"
)

const root = "../../scenarios"

// elsewhere lists the scenarios that a test cannot run, and why.
var elsewhere = map[string]string{
	"harrowgate.yaml": "the whole fleet takes a large machine to itself",
	"field-vans.yaml": "its traces are not in the repository",
}

func TestThePromisesHoldInTheScenarios(t *testing.T) {
	if testing.Short() {
		t.Skip("whole scenarios take minutes")
	}
	misses := knownMisses(t)
	err := fs.WalkDir(os.DirFS(root), ".", func(name string, _ fs.DirEntry, err error) error {
		if filepath.Ext(name) == ".yaml" {
			t.Run(name, func(t *testing.T) {
				if why, skip := elsewhere[name]; skip {
					t.Skip(why)
				}
				t.Parallel()
				mustHold(t, name, misses)
			})
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
}

func mustHold(t *testing.T, name string, misses map[miss]string) {
	s, err := scenario.Load(filepath.Join(root, name), scenario.Options{})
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
	for _, promise := range verdict.Broken() {
		if why, known := misses[miss{name, promise.String()}]; known {
			t.Logf("%v broke, as is known: %s", promise, why)
			continue
		}
		tally := verdict.Promises[promise.String()]
		t.Errorf("%v broke %d times, first at %v", promise, tally.Violations, tally.Examples[0])
	}
}

type miss struct{ scenario, promise string }

// knownMisses reads the table of promises that are known to break, and why.
func knownMisses(t *testing.T) map[miss]string {
	text, err := os.ReadFile(filepath.Join(root, "known-misses.md"))
	if err != nil {
		t.Fatal(err)
	}
	misses := map[miss]string{}
	for _, row := range regexp.MustCompile("(?m)^\\| `(.+?)` \\| `(\\w+)` \\| (.+) \\|$").FindAllStringSubmatch(string(text), -1) {
		misses[miss{row[1], row[2]}] = row[3]
	}
	return misses
}
