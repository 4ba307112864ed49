// Package sweep runs many scenarios in virtual time, one to a core, and sums
// up how they went.
package sweep

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strconv"
	"strings"
	"sync"
	"text/tabwriter"

	"github.com/steadycast/steadycast/internal/send/feed"
	"github.com/steadycast/steadycast/lab/check"
	"github.com/steadycast/steadycast/lab/report"
	"github.com/steadycast/steadycast/lab/scenario"
	"github.com/steadycast/steadycast/lab/sim"
)

// Seeds is a list of seeds, written as in 1-20 or 3,7,10-12.
type Seeds []uint64

// UnmarshalText implements encoding.TextUnmarshaler.
func (s *Seeds) UnmarshalText(text []byte) error {
	const most = 1_000_000
	for part := range strings.SplitSeq(string(text), ",") {
		from, to, isRange := strings.Cut(part, "-")
		if !isRange {
			to = from
		}
		first, err1 := strconv.ParseUint(from, 10, 63)
		last, err2 := strconv.ParseUint(to, 10, 63)
		if errors.Join(err1, err2) != nil || first > last || last-first > most {
			return fmt.Errorf("%q is not a seed or a range of them; write, for example, 1-20 or 3,7", part)
		}
		for seed := first; seed <= last; seed++ {
			*s = append(*s, seed)
		}
	}
	return nil
}

// Judge runs a scenario on one core, and returns the checker's verdict.
func Judge(ctx context.Context, s *scenario.Scenario, policy feed.NewPolicy) (*check.Result, error) {
	return JudgeWith(ctx, s, sim.Options{Policy: policy})
}

// JudgeWith is Judge with any of the simulator's options.
func JudgeWith(ctx context.Context, s *scenario.Scenario, o sim.Options) (*check.Result, error) {
	checker := check.New(s)
	o.Workers = 1
	if err := sim.Run(ctx, s, checker, o); err != nil {
		return nil, err
	}
	return checker.Finish(), nil
}

// Each calls do for each job, such as a seed, so many at once, and returns the results
// in the order of the jobs. After an error it starts no more.
func Each[Job, T any](jobs []Job, workers int, do func(Job) (T, error)) ([]T, error) {
	results := make([]T, len(jobs))
	var (
		running sync.WaitGroup
		mu      sync.Mutex
		next    int
		failure error
	)
	take := func(err error) (int, bool) {
		mu.Lock()
		defer mu.Unlock()
		if next++; failure == nil {
			failure = err
		}
		return next - 1, next <= len(jobs) && failure == nil
	}
	for range workers {
		running.Go(func() {
			var err error
			for i, ok := take(nil); ok; i, ok = take(err) {
				results[i], err = do(jobs[i])
			}
		})
	}
	running.Wait()
	return results, failure
}

// Print writes a line for each run, a line for each group over all runs, and
// the first violation of each promise in each group.
func Print(w io.Writer, results []*check.Result) {
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	const columns = "\tgood\tworst 1%\tfrozen\tchanges/min\tkbps\tpadding\tfirst p99\ttarget p99\tall time: no picture\tkbps\ttop layer\tnever served\tuplink MB\tbetween regions MB\tviolations"
	fmt.Fprintln(table, "seed"+columns)
	var all total
	groups, examples := map[string]*total{}, map[string]string{}
	for _, r := range results {
		var one total
		one.add(&r.Figures)
		one.print(table, fmt.Sprint(r.Seed))
		all.add(&r.Figures)
		for name, f := range r.Groups {
			if groups[name] == nil {
				groups[name] = new(total)
			}
			groups[name].add(&f)
			for promise, tally := range f.Promises {
				if key := promise + " in " + name; examples[key] == "" && len(tally.Examples) > 0 {
					examples[key] = fmt.Sprintf("%s, seed %d, %v", promise, r.Seed, tally.Examples[0])
				}
			}
		}
	}
	all.print(table, "all")
	fmt.Fprintln(table, "\ngroup\tleft out of the score")
	for _, name := range results[0].GroupOrder {
		fmt.Fprintf(table, "%s\t%s\n", name, groups[name].causes())
	}
	fmt.Fprintf(table, "all\t%s\n", all.causes())
	fmt.Fprintln(table, "\ngroup"+columns)
	for _, name := range results[0].GroupOrder {
		groups[name].print(table, name)
	}
	table.Flush()
	for _, key := range slices.Sorted(maps.Keys(examples)) {
		fmt.Fprintln(w, examples[key])
	}
}

// total adds up runs. It gives the mean of means, and the worst of worsts.
type total struct {
	held                            int
	runs                            float64
	good, frozen, changes, kbps     float64
	shortfall, firstFrame, toTarget float64
	video, padding                  float64
	uplink, betweenRegions          float64
	allTime                         check.AllTime // its shares and rate are weighted by its seconds
	leftOut                         [check.Causes]float64
	violations                      [check.Promises]int64
}

func (t *total) add(f *check.Figures) {
	if t.runs++; f.Held() {
		t.held++
	}
	t.good, t.frozen = t.good+f.GoodPicture.Mean, t.frozen+f.Frozen.Mean
	t.changes, t.kbps = t.changes+f.ChangesPerMinute, t.kbps+f.MeanVideoKbps
	t.video, t.padding = t.video+float64(f.Bytes.Video), t.padding+float64(f.Bytes.Padding)
	t.uplink, t.betweenRegions = t.uplink+float64(f.Bytes.Uplink), t.betweenRegions+float64(f.Bytes.BetweenRegions)
	sum, a := &t.allTime, f.AllTime
	sum.NoPicture, sum.Kbps, sum.TopLayer = sum.NoPicture+a.NoPicture*a.Seconds, sum.Kbps+a.Kbps*a.Seconds, sum.TopLayer+a.TopLayer*a.Seconds
	sum.NeverServed, sum.Seconds = sum.NeverServed+a.NeverServed, sum.Seconds+a.Seconds
	for cause := range check.Causes {
		t.leftOut[cause] += f.LeftOut[cause.String()]
	}
	t.shortfall = max(t.shortfall, 1-f.GoodPicture.Worst)
	t.firstFrame, t.toTarget = max(t.firstFrame, f.FirstFrame.P99), max(t.toTarget, f.ToTarget.P99)
	for p := range check.Promises {
		t.violations[p] += f.Promises[p.String()].Violations + f.Promises[p.String()].Stricter
	}
}

func (t *total) print(w io.Writer, name string) {
	fmt.Fprintf(w, "%s\t%s\t%.2fs\t%.1fs\t", name, strings.Join(t.figures(), "\t"), t.firstFrame/1000, t.toTarget/1000)
	if a := t.allTime; a.Seconds > 0 {
		fmt.Fprintf(w, "%.2f%%\t%.0f\t%.1f%%\t", 100*a.NoPicture/a.Seconds, a.Kbps/a.Seconds, 100*a.TopLayer/a.Seconds)
	} else {
		fmt.Fprint(w, "-\t-\t-\t")
	}
	fmt.Fprintf(w, "%d\t%.0f\t%.0f\t%s\n", t.allTime.NeverServed, t.uplink/t.runs/1e6, t.betweenRegions/t.runs/1e6, t.broken())
}

// causes says why time was left out, in the mean run.
func (t *total) causes() string {
	shares := map[string]float64{}
	for cause := range check.Causes {
		shares[cause.String()] = t.leftOut[cause] / t.runs
	}
	return report.LeftOut(shares)
}

// figures returns good-picture time, its worst 1%, frozen time, changes a minute, kbps and padding.
func (t *total) figures() []string {
	return strings.Fields(fmt.Sprintf("%.2f%% %.2f%% %.3f%% %.2f %.0f %.1f%%", 100*t.good/t.runs, 100*(1-t.shortfall),
		100*t.frozen/t.runs, t.changes/t.runs, t.kbps/t.runs, 100*t.padding/max(t.video, 1)))
}

func (t *total) broken() string {
	var broken []string
	for p := range check.Promises {
		if n := t.violations[p]; n > 0 {
			broken = append(broken, fmt.Sprintf("%v %d", p, n))
		}
	}
	return cmp.Or(strings.Join(broken, ", "), "none")
}
