package sim_test

import (
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/lab/check"
	"github.com/steadycast/steadycast/lab/report"
	"github.com/steadycast/steadycast/lab/scenario"
	"github.com/steadycast/steadycast/lab/sim"
)

const root = "../../scenarios"

// elsewhere lists the scenarios that make test cannot run, and why.
var elsewhere = map[string]string{
	"harrowgate.yaml":             "the whole fleet takes a large machine to itself",
	"field-vans.yaml":             "its traces are not in the repository",
	"cellular/van-lte.yaml":       "its traces are not in the repository",
	"cellular/van-lte-more.yaml":  "its traces are not in the repository",
	"cellular/van-lte-noisy.yaml": "its traces are not in the repository",
	"cellular/drone-lte.yaml":     "its traces are not in the repository",

	"cellular/two-modems-drone.yaml": "its traces are not in the repository",
	"cellular/two-modems-van.yaml":   "its traces are not in the repository",
}

// inPart lists the groups to run of a scenario whose others need a trace.
var inPart = map[string][]string{"field.yaml": {"clean-*", "loss-*", "bursts-*", "jitter-*", "cubic-*"}}

func TestThePromisesHoldInTheScenarios(t *testing.T) {
	if testing.Short() {
		t.Skip("whole scenarios take minutes")
	}
	t.Parallel()
	misses := knownMisses(t)
	err := fs.WalkDir(os.DirFS(root), ".", func(name string, _ fs.DirEntry, err error) error {
		if name == "zones" { // together they take an hour, so zones_test.go runs four of them, and small ones like the rest
			return fs.SkipDir
		}
		if filepath.Ext(name) != ".yaml" {
			return err
		}
		for _, variant := range pinnedVariants(name) {
			t.Run(name+variant, func(t *testing.T) {
				if why, skip := elsewhere[name]; skip {
					t.Skip(why)
				}
				t.Parallel()
				s := load(filepath.Join(root, name)+variant, scenario.Options{Only: inPart[name]})
				mustHold(t, name, s, 1, misses) // on shared cores, more workers would only wait for each other
			})
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
}

func TestThePromisesHoldInTheLongScenarios(t *testing.T) {
	traces, wanted := os.LookupEnv("STEADYCAST_TRACES")
	if !wanted {
		t.Skip("make test-long runs these")
	}
	names := append(slices.Sorted(maps.Keys(elsewhere)), testkit.Must(fs.Glob(os.DirFS(root), "zones/*.yaml"))...)
	for _, name := range names {
		if strings.Contains(name, "harrowgate") { // make test-fleet runs those
			continue
		}
		t.Run(name, func(t *testing.T) {
			s, err := scenario.Load(filepath.Join(root, name), scenario.Options{Traces: traces})
			if err != nil {
				t.Fatal(err)
			}
			t.Parallel()
			mustHold(t, name, s, runtime.GOMAXPROCS(0), knownMisses(t))
		})
	}
}

func mustHold(t *testing.T, name string, s *scenario.Scenario, workers int, misses map[miss]int64) {
	judge, err := report.Begin(s, report.Options{})
	if err != nil {
		t.Fatal(err)
	}
	sim.Prepare(s, 1)
	if err := sim.Run(t.Context(), s, judge, sim.Options{Workers: workers}); err != nil {
		t.Fatal(err)
	}
	verdict, err := judge.Finish()
	if err != nil {
		t.Fatal(err)
	}
	var all []string
	if verdict.Delayed != nil {
		all = complaints(name, verdict.Delayed.Promises, nil)
	}
	if verdict.Delayed == nil || verdict.Delayed.Viewers < len(s.Viewers) || len(verdict.Figures.Broken()) > 0 {
		all = append(all, complaints(name, verdict.Promises, misses)...)
	}
	for _, complaint := range all {
		t.Error(complaint)
	}
}

// leastFrames is how many frames must be delivered where no promise would miss them, since
// little of the time is feasible or the miss is known. It is a fifth under what is measured.
var leastFrames = map[string]int64{"rfc8867/5.6-long-tcp.yaml": 2300, "rfc8867/5.7-short-tcp.yaml": 9100}

func complaints(name string, promises map[string]check.Tally, misses map[miss]int64) (all []string) {
	if frames, least := promises[check.Decodable.String()].Checked, max(1, leastFrames[name]); frames < least {
		all = append(all, fmt.Sprintf("%d frames were delivered, where %d must be", frames, least))
	}
	for promise, tally := range promises {
		for stricter, times := range map[bool]int64{false: tally.Violations, true: tally.Stricter} {
			m := miss{name, promise, stricter}
			switch most, known := misses[m]; {
			case times > most:
				all = append(all, fmt.Sprintf("%+v: it broke %d times, where %d are known; such as %v", m, times, most, tally.Examples))
			case known && times == 0:
				all = append(all, fmt.Sprintf("%+v: it holds now, so take its row out of known-misses.md", m))
			}
		}
	}
	return all
}

// A system that shows nobody a single frame must fail every scenario, whatever known-misses.md allows.
func TestNoScenarioPassesWithNoPictureAtAll(t *testing.T) {
	for name := range leastFrames {
		s := testkit.Must(scenario.Load(filepath.Join(root, name), scenario.Options{}))
		if len(complaints(name, check.New(s).Finish().Promises, knownMisses(t))) == 0 {
			t.Errorf("%s passes though no frame was delivered", name)
		}
	}
}

type miss struct {
	scenario, promise string
	stricter          bool
}

// knownMisses reads the two tables of promises that are known to break, and how often.
func knownMisses(t *testing.T) map[miss]int64 {
	text, err := os.ReadFile(filepath.Join(root, "known-misses.md"))
	if err != nil {
		t.Fatal(err)
	}
	misses := map[miss]int64{}
	for i, table := range strings.SplitN(string(text), "\n## Under the stricter reading\n", 2) {
		for _, row := range regexp.MustCompile("(?m)^\\| `(.+?)` \\| `(\\w+)` \\| (\\d+) \\| .+ \\|$").FindAllStringSubmatch(table, -1) {
			if row[2] == "decodable" || row[2] == "fresh" || row[2] == "one_feed" {
				t.Fatalf("%s: %s is a wrong picture, which is never a miss to live with", row[1], row[2])
			}
			misses[miss{row[1], row[2], i > 0}], _ = strconv.ParseInt(row[3], 10, 64)
		}
	}
	return misses
}
