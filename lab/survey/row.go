package survey

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"github.com/steadycast/steadycast/lab/search"
)

// Row sums up the cases of a kind, of a population, or with a label.
type Row struct {
	Name string `json:"name"`
	// Cases counts those that every contender ran.
	Cases int `json:"cases"`
	// Figures has an entry for each measure that those cases give.
	Figures map[string]Figure `json:"figures"`
	// Promises counts the cases in which the first contender broke each, under either reading.
	Promises map[string]int `json:"promises"`
}

// Figure is one measure of a row, for each contender.
type Figure struct {
	Values []float64 `json:"values"`
	// Difference is the first value less the second. Without enough cases it has no Interval.
	Difference float64   `json:"difference,omitzero"`
	Interval   *Interval `json:"interval,omitempty"`
	// Verdict is "better" or "worse" if the interval leaves out zero.
	Verdict string `json:"verdict,omitempty"`
}

func (s *Survey) sumUp() {
	var populations, kinds []string
	members, labelled := map[string][]*Case{}, map[string][]*Case{}
	for _, c := range s.Cases {
		population := search.Population(c.Kind)
		populations, kinds = append(populations, population), append(kinds, c.Kind)
		if !c.ran() {
			continue
		}
		for _, name := range []string{"all", population, c.Kind} {
			members[name] = append(members[name], c)
		}
		for _, label := range c.Labels {
			labelled[label] = append(labelled[label], c)
		}
	}
	if populations = slices.Compact(populations); len(populations) == 1 {
		populations = nil // it would repeat the row for all
	}
	for _, name := range append([]string{"all"}, populations...) {
		s.Totals = append(s.Totals, rowOf(name, members[name]))
	}
	for _, name := range slices.Compact(kinds) {
		s.Kinds = append(s.Kinds, rowOf(name, members[name]))
	}
	for _, label := range slices.Sorted(maps.Keys(labelled)) {
		s.Kinds = append(s.Kinds, rowOf(label, labelled[label]))
	}
}

func rowOf(name string, cases []*Case) Row {
	row := Row{Name: name, Cases: len(cases), Figures: map[string]Figure{}, Promises: map[string]int{}}
	if len(cases) == 0 {
		return row
	}
	sides, firstReading := make([][]Outcome, len(cases[0].Outcomes)), false
	for _, c := range cases {
		for side, o := range c.Outcomes {
			sides[side], firstReading = append(sides[side], o), firstReading || o.FirstReading
		}
		for _, promise := range slices.Concat(c.Outcomes[0].Broken, c.Outcomes[0].Stricter) {
			row.Promises[promise]++
		}
	}
	var draws [][]int
	if len(sides) == 2 && len(cases) >= fewestCases {
		draws = resample(len(cases))
	}
	for _, m := range slices.Concat(measures, asides) {
		if f := m.figure(sides, draws); !slices.ContainsFunc(f.Values, math.IsNaN) && !(m.stricter && firstReading) {
			row.Figures[m.key] = f
		}
	}
	return row
}

func (m measure) figure(sides [][]Outcome, draws [][]int) (f Figure) {
	var statistics []statistic
	for _, outcomes := range sides {
		of := m.over(outcomes)
		statistics, f.Values = append(statistics, of), append(f.Values, of(slices.Repeat([]int{1}, len(outcomes))))
	}
	if len(sides) < 2 {
		return f
	}
	f.Difference = f.Values[0] - f.Values[1]
	f.Interval = intervalAround(f.Difference, statistics[0], statistics[1], draws)
	if i := f.Interval; i != nil && i.Low*i.High > 0 {
		f.Verdict = "worse"
		if i.Low*m.better > 0 {
			f.Verdict = "better"
		}
	}
	return f
}

// worst returns the cases with the least good picture, or in a comparison those
// that lost most of it or newly broke a promise. No kind has more than a few,
// so that one hopeless kind does not hide the others.
func (s *Survey) worst(most int) (worst []*Case) {
	loss := func(c *Case) float64 {
		if s.Paired() {
			return c.Outcomes[1].Good - c.Outcomes[0].Good
		}
		return 1 - c.Outcomes[0].Good
	}
	const trifle = 0.005
	cases := slices.DeleteFunc(slices.Clone(s.Cases), func(c *Case) bool {
		return !c.ran() || c.Outcomes[0].Excluded >= 1 || loss(c) < trifle && c.newlyBroken() == nil
	})
	slices.SortStableFunc(cases, func(a, b *Case) int { return cmp.Compare(loss(b), loss(a)) })
	taken := map[string]int{}
	for _, c := range cases {
		taken[c.Kind] = 0
	}
	each := most/max(len(taken), 1) + 1
	for _, c := range cases {
		if taken[c.Kind]++; taken[c.Kind] <= each && len(worst) < most {
			worst = append(worst, c)
		}
	}
	return worst
}

// newlyBroken returns the promises that the first contender broke, and the second, if any, did not.
func (c *Case) newlyBroken() (promises []string) {
	for _, promise := range c.Outcomes[0].Broken {
		if len(c.Outcomes) == 1 || !slices.Contains(c.Outcomes[1].Broken, promise) {
			promises = append(promises, promise)
		}
	}
	return promises
}

// failure is the cases of one kind that one contender could not run.
type failure struct {
	Contender string
	First     *Case
	Count     int
	Why       string // of the first
}

func (s *Survey) failures() (failures []failure) {
	for side, contender := range s.Contenders {
		for _, c := range s.Cases {
			why := c.Outcomes[side].Failure
			if why == "" {
				continue
			}
			if n := len(failures); n == 0 || failures[n-1].Contender != contender || failures[n-1].First.Kind != c.Kind {
				failures = append(failures, failure{Contender: contender, First: c, Why: why})
			}
			failures[len(failures)-1].Count++
		}
	}
	return failures
}
