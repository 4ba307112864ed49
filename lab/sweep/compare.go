package sweep

import (
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"slices"
	"strings"

	"github.com/steadycast/steadycast/lab/check"
)

// policies is the order of a scenario's rows: ours, and then the baselines.
var policies = []string{"steadycast", "plain-gcc", "base-only"}

// Compare writes a Markdown table of the reports in a directory, with a row for
// each scenario and policy over all its seeds. Each is a report.json, named
// SCENARIO@POLICY@SEED.json.
func Compare(w io.Writer, dir fs.FS) error {
	type row struct{ scenario, policy string }
	const naming = "name each report.json SCENARIO@POLICY@SEED.json"
	files, _ := fs.Glob(dir, "*.json") // only a bad pattern is an error
	if len(files) == 0 {
		return fmt.Errorf("there are no reports; %s", naming)
	}
	totals := map[row]*total{}
	for _, file := range files {
		parts := strings.Split(file, "@")
		if len(parts) != 3 {
			return fmt.Errorf("%s: %s", file, naming)
		}
		var figures check.Figures
		text, err := fs.ReadFile(dir, file)
		if err != nil {
			return err
		}
		if json.Unmarshal(text, &figures) != nil || figures.Promises == nil {
			return fmt.Errorf("%s is not the report.json of a finished run", file)
		}
		key := row{parts[0], parts[1]}
		totals[key] = cmp.Or(totals[key], new(total))
		totals[key].add(&figures)
	}

	fmt.Fprintln(w, "| Scenario | Policy | Seeds held | Good picture | Worst 1% | Frozen | Changes a minute | kbps | Padding | Violations |")
	fmt.Fprintln(w, "|---|---|--:|--:|--:|--:|--:|--:|--:|---|")
	inOrder := func(a, b row) int {
		return cmp.Or(cmp.Compare(a.scenario, b.scenario),
			cmp.Compare(slices.Index(policies, a.policy), slices.Index(policies, b.policy)), cmp.Compare(a.policy, b.policy))
	}
	previous := ""
	for _, r := range slices.SortedFunc(maps.Keys(totals), inOrder) {
		t, name := totals[r], ""
		if r.scenario != previous {
			name, previous = "`"+r.scenario+"`", r.scenario
		}
		fmt.Fprintf(w, "| %s | %s | %d of %.f | %s | %s |\n", name, r.policy, t.held, t.runs, strings.Join(t.figures(), " | "), t.broken())
	}
	_, err := fmt.Fprintln(w, "\nThe worst 1% is that of the worst seed. Violations are summed over the seeds, and the rest are means.")
	return err
}
