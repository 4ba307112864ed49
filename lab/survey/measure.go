package survey

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/steadycast/steadycast/lab/check"
)

// statistic works out a figure from some cases, each taken so many times. The
// survey's own figure takes each once, and a resample takes others.
type statistic func(times []int) float64

// measure is one column of a survey.
type measure struct {
	key, title string
	better     float64 // the sign of a change for the better
	share      bool    // written in percent, and its differences in points
	decimals   int
	// stricter marks a measure that an older build's report lacks.
	stricter bool
	over     func([]Outcome) statistic
}

const higher, lower = 1, -1

var measures = []measure{
	{key: "broken", title: "broken", better: lower, share: true, decimals: 1,
		over: shareThat(func(o *Outcome) bool { return len(o.Broken) > 0 })},
	{key: "broken_stricter", title: "+stricter", better: lower, share: true, decimals: 1, stricter: true,
		over: shareThat(func(o *Outcome) bool { return len(o.Broken)+len(o.Stricter) > 0 })},
	{key: "groups_broken", title: "groups", better: lower, share: true, decimals: 1,
		over: ratio(func(o *Outcome) (float64, float64) { return float64(o.GroupsBroken), float64(o.Groups) })},
	{key: "good", title: "good", better: higher, share: true, decimals: 2,
		over: ofCountedTime(func(o *Outcome) float64 { return o.Good })},
	{key: "worst_1pct", title: "worst 1%", better: higher, share: true, decimals: 1, over: worstPercent},
	{key: "frozen", title: "frozen", better: lower, share: true, decimals: 2,
		over: ofCountedTime(func(o *Outcome) float64 { return o.Frozen })},
	{key: "smoothness", title: "smooth", better: higher, share: true, decimals: 1, stricter: true,
		over: ofCountedTime(func(o *Outcome) float64 { return o.Smoothness })},
	{key: "changes_per_minute", title: "changes/min", better: lower, decimals: 2,
		over: ratio(func(o *Outcome) (float64, float64) { return o.Changes, 1 })},
	{key: "kbps", title: "kbps", better: higher,
		over: ratio(func(o *Outcome) (float64, float64) { return o.Kbps, 1 })},
	{key: "padding", title: "padding", better: lower, share: true, decimals: 1,
		over: ratio(func(o *Outcome) (float64, float64) { return o.Padding, o.Video })},
	{key: "all_time_no_picture", title: "no picture", better: lower, share: true, decimals: 2,
		over: ofAllTime(func(a check.AllTime) float64 { return a.NoPicture })},
	{key: "all_time_kbps", title: "all-time kbps", better: higher,
		over: ofAllTime(func(a check.AllTime) float64 { return a.Kbps })},
	{key: "all_time_top_layer", title: "top layer", better: higher, share: true, decimals: 1,
		over: ofAllTime(func(a check.AllTime) float64 { return a.TopLayer })},
	{key: "all_time_never_served", title: "never served", better: lower, decimals: 3,
		over: ofAllTime(func(a check.AllTime) float64 { return float64(a.NeverServed) })},
}

// asides have a table of their own, and no limits: what was left out of the score, and where the bytes went.
var asides = append(leftOut(),
	measure{key: "uplink_kbps", title: "uplink kbps", better: lower,
		over: meanWhereKnown(func(o *Outcome) (float64, bool) { return o.UplinkKbps, o.UplinkKbps > 0 })},
	measure{key: "between_regions", title: "between regions", better: lower, share: true, decimals: 1,
		over: ratio(func(o *Outcome) (float64, float64) { return o.BetweenRegions, o.Video })},
)

func leftOut() (all []measure) {
	for cause := range check.Causes {
		key := cause.String()
		all = append(all, measure{key: "left_out_" + key, title: strings.ReplaceAll(key, "_", " "), better: lower, share: true, decimals: 2,
			over: meanWhereKnown(func(o *Outcome) (float64, bool) { return o.LeftOut[key], o.LeftOut != nil })})
	}
	return all
}

func ofAllTime(figure func(check.AllTime) float64) func([]Outcome) statistic {
	return meanWhereKnown(func(o *Outcome) (float64, bool) { return figure(o.AllTime), o.AllTime.Seconds > 0 })
}

// meanWhereKnown is a mean over the cases that have the figure.
func meanWhereKnown(figure func(*Outcome) (value float64, known bool)) func([]Outcome) statistic {
	return ratio(func(o *Outcome) (float64, float64) {
		if value, known := figure(o); known {
			return value, 1
		}
		return 0, 0
	})
}

// ratio sums a part and a whole over the cases. With no whole, it is not a number.
func ratio(of func(*Outcome) (part, whole float64)) func([]Outcome) statistic {
	return func(outcomes []Outcome) statistic {
		parts, wholes := make([]float64, len(outcomes)), make([]float64, len(outcomes))
		for i := range outcomes {
			parts[i], wholes[i] = of(&outcomes[i])
		}
		return func(times []int) float64 {
			var part, whole float64
			for i, n := range times {
				part, whole = part+float64(n)*parts[i], whole+float64(n)*wholes[i]
			}
			return part / whole
		}
	}
}

func shareThat(is func(*Outcome) bool) func([]Outcome) statistic {
	return ratio(func(o *Outcome) (float64, float64) {
		if is(o) {
			return 1, 1
		}
		return 0, 1
	})
}

// ofCountedTime is a mean over the cases in which video was ever feasible. The others' zeros say nothing.
func ofCountedTime(share func(*Outcome) float64) func([]Outcome) statistic {
	return meanWhereKnown(func(o *Outcome) (float64, bool) { return share(o), o.Excluded < 1 })
}

// worstPercent is the mean good picture of the worst 1%, and at least five, of all the cases' viewers together.
func worstPercent(outcomes []Outcome) statistic {
	const fewest = 5
	type cohort struct {
		Cohort
		of int
	}
	var cohorts []cohort
	sizes := make([]int, len(outcomes))
	for i, o := range outcomes {
		for _, c := range o.Viewers {
			cohorts, sizes[i] = append(cohorts, cohort{c, i}), sizes[i]+c.Count
		}
	}
	slices.SortStableFunc(cohorts, func(a, b cohort) int { return cmp.Compare(a.Good, b.Good) })
	return func(times []int) float64 {
		viewers := 0
		for i, n := range times {
			viewers += n * sizes[i]
		}
		worst := min(viewers, max(fewest, viewers/100))
		var good float64
		for i, left := 0, worst; left > 0; i++ {
			taken := min(left, times[cohorts[i].of]*cohorts[i].Count)
			good, left = good+float64(taken)*cohorts[i].Good, left-taken
		}
		return good / float64(worst)
	}
}

func (m measure) format(value float64) string {
	if m.share {
		return fmt.Sprintf("%.*f%%", m.decimals, 100*value)
	}
	return fmt.Sprintf("%.*f", m.decimals, value)
}

func (m measure) formatChange(change float64) string {
	if m.share {
		change *= 100
	}
	return fmt.Sprintf("%+.*f", m.decimals, change)
}

// lastDigit returns how many of the last digit shown make one.
func (m measure) lastDigit() float64 {
	if m.share {
		return math.Pow10(m.decimals + 2)
	}
	return math.Pow10(m.decimals)
}
