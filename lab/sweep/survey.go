package sweep

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"

	"github.com/steadycast/steadycast/lab/check"
)

// Labelled is a run, and the kinds of scenario that it counts among.
type Labelled struct {
	*check.Result
	Labels []string
}

// Survey writes a line for each run that broke a promise or lost much good
// picture, and then one for each label. Its worst 1% is a mean over the runs:
// the worst of hundreds would say nothing of the rest.
func Survey(w io.Writer, runs []Labelled) {
	const poor = 0.99
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	const columns = "\tgood\tworst 1%\tfrozen\tchanges/min\tkbps\tpadding\tviolations"
	fmt.Fprintln(table, "seed"+columns+"\tkind")
	totals, shortfalls := map[string]*total{}, map[string]float64{}
	for _, r := range runs {
		if !r.Held() || r.GoodPicture.Worst < poor {
			var one total
			one.add(&r.Figures)
			fmt.Fprintf(table, "%d\t%s\t%s\t%s\n", r.Seed, strings.Join(one.figures(), "\t"), one.broken(), strings.Join(r.Labels, "; "))
		}
		for _, label := range append([]string{"all"}, r.Labels...) {
			if totals[label] == nil {
				totals[label] = new(total)
			}
			totals[label].add(&r.Figures)
			shortfalls[label] += 1 - r.GoodPicture.Worst
		}
	}
	fmt.Fprintln(table, "\nkind\theld"+columns)
	for _, label := range slices.Sorted(maps.Keys(totals)) {
		t := totals[label]
		t.shortfall = shortfalls[label] / t.runs
		fmt.Fprintf(table, "%s\t%d of %.0f\t%s\t%s\n", label, t.held, t.runs, strings.Join(t.figures(), "\t"), t.broken())
	}
	table.Flush()
}
