package search

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/steadycast/steadycast/lab/check"
)

// Outcome is how one group of viewers fared in a plan.
type Outcome struct {
	Seed         uint64
	Group        string
	Good, Frozen float64 // shares of counted time
	Broken       []check.Promise
	setting      string // its camera's traits and links, and its own
}

// Outcomes returns an Outcome for each group that had time enough counted.
func Outcomes(p Plan, result *check.Result) (outcomes []Outcome) {
	for _, v := range p.viewers {
		f := result.Groups[v.name]
		if f.GoodPicture.Ranked == 0 {
			continue
		}
		name, _, _ := strings.Cut(v.camera, ",")
		camera := p.cameras[slices.IndexFunc(p.cameras, func(c group) bool { return c.name == name })]
		setting := strings.Join(slices.Concat(camera.traits, camera.link), ", ") + " | " + strings.Join(slices.Concat(v.link, v.traits), ", ")
		outcomes = append(outcomes, Outcome{p.seed, v.name, f.GoodPicture.Mean, f.Frozen.Mean, f.Broken(), setting})
	}
	return outcomes
}

// PrintSurvey lists the groups that lost more than a trifle, the worst last, and
// then how good-picture time is spread over them all.
func PrintSurvey(w io.Writer, outcomes []Outcome) {
	const trifle = 0.005
	slices.SortStableFunc(outcomes, func(a, b Outcome) int { return cmp.Compare(b.Good, a.Good) })
	var good, frozen float64
	var broke int
	for _, o := range outcomes {
		if good, frozen = good+o.Good, frozen+o.Frozen; len(o.Broken) > 0 {
			broke++
		}
		if len(o.Broken) > 0 || o.Good < 1-trifle {
			fmt.Fprintf(w, "seed %d %s: good %.1f%%, frozen %.1f%%, broke %v: %s\n", o.Seed, o.Group, 100*o.Good, 100*o.Frozen, o.Broken, o.setting)
		}
	}
	all := float64(max(len(outcomes), 1))
	fmt.Fprintf(w, "%d groups: good %.2f%%, frozen %.2f%%; %d broke a promise", len(outcomes), 100*good/all, 100*frozen/all, broke)
	for _, share := range []float64{0.99, 0.95, 0.75} {
		above, _ := slices.BinarySearchFunc(outcomes, share, func(o Outcome, share float64) int { return cmp.Compare(share, o.Good) })
		fmt.Fprintf(w, "; %d under %.0f%%", len(outcomes)-above, 100*share)
	}
	fmt.Fprintln(w)
}
