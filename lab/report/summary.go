package report

import (
	"cmp"
	"fmt"
	"io"
	"path/filepath"
	"strings"
	"text/tabwriter"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/lab/check"
)

// examplesShown is how many violations of each promise a terminal gets.
const examplesShown = 4

// Summary writes the verdict for a terminal.
func (r *Report) Summary(out io.Writer) {
	fmt.Fprintf(out, "%s, seed %d: %s\n\n", r.Scenario, r.Seed, r.size())
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	for p := range check.Promises {
		t := r.Promises[p.String()]
		fmt.Fprintf(table, "  %s\t%s\t%s checked\t%s\n", p, verdict(t), count(t.Checked), r.byGroup(p))
	}
	fmt.Fprint(table, "\n  group\tviewers\tgood\tworst 1%\tfrozen\tsmooth\tleft out\tchanges/min\tkbps\tto target p50, max\tage p99\n")
	r.eachGroup(func(name string, f check.Figures) {
		fmt.Fprintf(table, "  %s\t%d\t%s\t%s\t%s\t%s\t%s\t%.2f\t%.0f\t%s, %s\t%s\n", name, f.Viewers,
			percent(f.GoodPicture.Mean), percent(f.GoodPicture.Worst), percent(f.Frozen.Mean), percent(f.Smoothness.Mean),
			percent(f.GoodPicture.Excluded), f.ChangesPerMinute, f.MeanVideoKbps, elapsed(f.ToTarget.P50), elapsed(f.ToTarget.Max), elapsed(f.Latency.P99))
	})
	fmt.Fprint(table, "\n  over all time\tno picture\tkbps\ttop layer\tnever served\tuplink\tbetween regions\tleft out of the score\n")
	r.eachGroup(func(name string, f check.Figures) {
		fmt.Fprintf(table, "  %s\t%s\t%s\t%s\t%s\n", name, strings.Join(allTime(f.AllTime), "\t"), size(f.Bytes.Uplink), size(f.Bytes.BetweenRegions), LeftOut(f.LeftOut))
	})
	table.Flush()

	fmt.Fprintf(out, "\n  first frame: %s\n", spread(r.FirstFrame))
	if r.Failover.Count > 0 {
		fmt.Fprintf(out, "  %d failovers: %s\n", r.Failover.Count, spread(r.Failover))
	}
	if b := r.Bystanders; b.Count > 0 {
		fmt.Fprintf(out, "  %s of %s ever froze: %s\n", count(int64(b.Frozen)), plural(b.Count, "bystander"), percent(float64(b.Frozen)/float64(b.Count)))
	}
	fmt.Fprintf(out, "  beside the video sent: padding %s, repair %s, late %s, backbone %s\n",
		r.ofVideo(r.Bytes.Padding), r.ofVideo(r.Bytes.Repair), r.ofVideo(r.Bytes.Late), r.ofVideo(r.Bytes.Backbone))
	if len(r.Laggards) > 0 {
		fmt.Fprintf(out, "  worst off is %s\n", r.Laggards[0])
	}
	for _, l := range r.SharedLinks {
		fmt.Fprintf(out, "  shared link %s: %s\n", l.Name, together(l))
	}
	for _, p := range r.Broken() {
		fmt.Fprintf(out, "\n%s:\n", p)
		for _, e := range r.examples(p, examplesShown) {
			fmt.Fprintf(out, "  %s\n", e)
		}
	}
	fmt.Fprintln(out)
	for _, note := range r.Notes {
		fmt.Fprintln(out, note)
	}
	fmt.Fprint(out, r.headline(), ".")
	if r.dir != "" {
		fmt.Fprint(out, " See ", filepath.Join(r.dir, "report.html"))
	}
	fmt.Fprintln(out)
}

// eachGroup visits the groups, if there are several, and then the whole.
func (r *Report) eachGroup(visit func(name string, f check.Figures)) {
	if len(r.GroupOrder) > 1 {
		for _, group := range r.GroupOrder {
			visit(group, r.Groups[group])
		}
	}
	visit("all", r.Figures)
}

// allTime returns the time with no picture, the rate, the time on the top layer, and
// the viewers never served. If nobody stayed for 10 s, the first three are unknown.
func allTime(a check.AllTime) []string {
	if a.Seconds == 0 {
		return []string{"-", "-", "-", fmt.Sprint(a.NeverServed)}
	}
	return []string{percent(a.NoPicture), fmt.Sprintf("%.0f", a.Kbps), percent(a.TopLayer), fmt.Sprint(a.NeverServed)}
}

// LeftOut lists the causes for which time was left out, each with its share.
func LeftOut(shares map[string]float64) string {
	var parts []string
	for cause := range check.Causes {
		if share := shares[cause.String()]; share > 0 {
			parts = append(parts, strings.ReplaceAll(cause.String(), "_", " ")+" "+percent(share))
		}
	}
	return cmp.Or(strings.Join(parts, ", "), "nothing")
}

// Err returns an error that names the broken promises, or nil if all held.
func (r *Report) Err() error {
	if r.Held() {
		return nil
	}
	var keys []string
	for _, p := range r.Broken() {
		keys = append(keys, p.String())
	}
	return fmt.Errorf("broken promises: %s", strings.Join(keys, ", "))
}

func (r *Report) headline() string {
	if r.Held() {
		return "No promise broke"
	}
	return plural(len(r.Broken()), "promise") + " broke"
}

func (r *Report) size() string {
	return fmt.Sprintf("%s, %s, %s, %g s", plural(r.Viewers, "viewer"), plural(r.Cameras, "camera"), plural(r.Relays, "relay"), r.Seconds)
}

// examples returns up to n violations of a promise, taken from the groups in turn.
func (r *Report) examples(p check.Promise, n int) (examples []check.Violation) {
	var lists [][]check.Violation
	for _, group := range r.GroupOrder {
		lists = append(lists, r.Groups[group].Promises[p.String()].Examples)
	}
	lists = append(lists, r.Promises[p.String()].Examples) // a camera may have no viewers
	if r.Delayed != nil {
		lists = append(lists, r.Delayed.Promises[p.String()].Examples)
	}
	seen := map[check.Violation]bool{}
	for turn := range n {
		for _, list := range lists {
			if turn < len(list) && len(examples) < n && !seen[list[turn]] {
				seen[list[turn]], examples = true, append(examples, list[turn])
			}
		}
	}
	return examples
}

// byGroup says which groups saw a promise break, and how often.
func (r *Report) byGroup(p check.Promise) string {
	var parts []string
	for _, group := range r.GroupOrder {
		if t := r.Groups[group].Promises[p.String()]; t.Broke() {
			parts = append(parts, fmt.Sprintf("%s in %s", breaches(t), group))
		}
	}
	return strings.Join(parts, ", ")
}

func (r *Report) ofVideo(b units.Bytes) string {
	return percent(float64(b) / float64(max(1, r.Bytes.Video)))
}

func verdict(t check.Tally) string {
	switch {
	case t.Broke():
		return "BROKE " + breaches(t)
	case t.Checked == 0:
		return "untested"
	}
	return "held"
}

// breaches says how often a promise broke, with the stricter reading's apart.
func breaches(t check.Tally) string {
	var parts []string
	if t.Violations > 0 {
		parts = append(parts, count(t.Violations))
	}
	if t.Stricter > 0 {
		parts = append(parts, count(t.Stricter)+" stricter")
	}
	return strings.Join(parts, " + ")
}

func together(l check.SharedLink) string {
	return fmt.Sprintf("in steady time video filled %s; of %s the median changed layer %s and the worst %s, at most %d in a second",
		percent(l.Fill), plural(l.Viewers, "viewer"), plural(l.MedianChanges, "time"), plural(l.MostChanges, "time"), l.MostAtOnce)
}

func spread(s check.Spread) string {
	return fmt.Sprintf("p50 %s, p99 %s, max %s", elapsed(s.P50), elapsed(s.P99), elapsed(s.Max))
}

func percent(share float64) string { return fmt.Sprintf("%.2f%%", 100*share) }

func elapsed(ms float64) string {
	if ms < 1000 {
		return fmt.Sprintf("%.0f ms", ms)
	}
	return fmt.Sprintf("%.2f s", ms/1000)
}

// count writes a number with commas between its thousands.
func count(n int64) string {
	if n < 1000 {
		return fmt.Sprint(n)
	}
	return fmt.Sprintf("%s,%03d", count(n/1000), n%1000)
}

func plural(n int, noun string) string {
	if n == 1 {
		return "1 " + noun
	}
	return count(int64(n)) + " " + noun + "s"
}
