package survey

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"
)

const (
	missing = "-"
	legend  = `"broken" is the share of cases in which a promise broke, "+stricter" the same by the stricter reading too, and "groups" the share of viewer groups. "no picture" and the three after it are of all time, and excuse nothing.`
	caution = "Differences of shares are in points. ± gives a 95% interval, so chance alone marks about one in twenty better or worse."
)

// Print writes the survey for a terminal, with the totals last.
func (s *Survey) Print(w io.Writer) {
	const worstShown = 10
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	line := func(cells ...string) { fmt.Fprintln(table, strings.TrimRight(strings.Join(cells, "\t"), "\t")) }
	if worst := s.worst(worstShown); worst != nil {
		line(s.worstTitle(), "good", "frozen", "kbps", s.brokenTitle())
		for _, c := range worst {
			line(append(append([]string{fmt.Sprintf("%s --seeds %d", c.Kind, c.Seed)}, c.figures()...), strings.Join(c.newlyBroken(), ", "))...)
		}
		line()
	}
	s.printAsides(line)
	s.printFigures(line)
	if s.Paired() {
		s.printKindDifferences(line)
		s.printTotalDifferences(line)
	}
	table.Flush()
	for _, f := range s.failures() {
		fmt.Fprintln(w, f)
	}
	fmt.Fprintln(w, legend)
	if s.Paired() {
		fmt.Fprintln(w, caution)
	}
	fmt.Fprintln(w, s.headline())
}

func (s *Survey) printAsides(line func(...string)) {
	line(append([]string{"time left out, and bytes"}, titles(asides)...)...)
	for _, row := range s.rows() {
		values := []string{row.Name}
		for _, c := range cells(asides, row) {
			values = append(values, c.Value)
		}
		line(values...)
	}
	line()
}

func (s *Survey) printFigures(line func(...string)) {
	header := []string{s.Contenders[0], "cases"}
	for _, m := range measures {
		header = append(header, m.title)
	}
	line(append(header, "breaks most")...)
	for _, row := range s.rows() {
		cells := []string{row.Name, fmt.Sprint(row.Cases)}
		for _, m := range measures {
			cells = append(cells, row.cell(m).Value)
		}
		line(append(cells, row.breaksMost(2))...)
	}
	line()
}

// printKindDifferences has room for three intervals. Of the other measures it names those that clearly moved.
func (s *Survey) printKindDifferences(line func(...string)) {
	if len(s.Kinds) == 1 {
		return
	}
	inFull := []string{"broken", "good", "worst 1%"}
	line(slices.Concat([]string{"less " + s.Contenders[1]}, inFull, []string{"other clear differences"})...)
	for _, row := range s.Kinds {
		cells, others := []string{row.Name}, []string{}
		for _, m := range measures {
			if c := row.cell(m); slices.Contains(inFull, m.title) {
				cells = append(cells, strings.TrimSpace(c.Difference+" "+c.Interval+" "+c.Verdict))
			} else if c.Verdict != "" && m.key != "groups_broken" {
				others = append(others, m.title+" "+c.Difference+" "+c.Verdict)
			}
		}
		line(append(cells, cmp.Or(strings.Join(others, ", "), "none"))...)
	}
	line()
}

func (s *Survey) printTotalDifferences(line func(...string)) {
	for _, row := range s.totals() {
		line(fmt.Sprintf("%s, %d cases", row.Name, row.Cases), s.Contenders[0], s.Contenders[1], "difference")
		for _, m := range measures {
			c := row.cell(m)
			line(m.title, c.Value, c.Other, strings.TrimSpace(c.Difference+" "+c.Interval+" "+c.Verdict))
		}
		line()
	}
}

// totals returns the populations' rows, and then the one for all.
func (s *Survey) totals() []Row { return slices.Concat(s.Totals[1:], s.Totals[:1]) }

func (s *Survey) rows() []Row {
	if len(s.Kinds) == 1 {
		return s.Kinds
	}
	return slices.Concat(s.Kinds, s.totals())
}

// cell is a figure in words.
type cell struct{ Value, Other, Difference, Interval, Verdict string }

func (r Row) cell(m measure) cell {
	f, known := r.Figures[m.key]
	if !known {
		return cell{Value: missing, Other: missing, Difference: missing}
	}
	c := cell{Value: m.format(f.Values[0]), Verdict: f.Verdict}
	if len(f.Values) == 2 {
		c.Other, c.Difference = m.format(f.Values[1]), m.formatChange(f.Difference)
	}
	if f.Interval != nil {
		c.Interval = "±" + m.formatChange(f.Interval.High - f.Difference)[1:]
	}
	return c
}

// breaksMost names the promises that broke in most cases, with how many.
func (r Row) breaksMost(most int) string {
	promises := slices.SortedFunc(maps.Keys(r.Promises), func(a, b string) int {
		return cmp.Or(r.Promises[b]-r.Promises[a], cmp.Compare(a, b))
	})
	var words []string
	for _, promise := range promises[:min(most, len(promises))] {
		words = append(words, fmt.Sprintf("%s %d", promise, r.Promises[promise]))
	}
	return cmp.Or(strings.Join(words, ", "), "none")
}

// figures returns a case's good picture, frozen share and rate; in a comparison, from the second contender's to the first's.
func (c *Case) figures() []string {
	var good, frozen, kbps []string
	for _, o := range slices.Backward(c.Outcomes) {
		good, frozen = append(good, fmt.Sprintf("%.1f%%", 100*o.Good)), append(frozen, fmt.Sprintf("%.1f%%", 100*o.Frozen))
		kbps = append(kbps, fmt.Sprintf("%.0f", o.Kbps))
	}
	return []string{strings.Join(good, " to "), strings.Join(frozen, " to "), strings.Join(kbps, " to ")}
}

func (s *Survey) worstTitle() string {
	if s.Paired() {
		return "cases that got worst"
	}
	return "worst cases"
}

func (s *Survey) brokenTitle() string {
	if s.Paired() {
		return "newly broken"
	}
	return "broken"
}

func (f failure) String() string {
	return fmt.Sprintf("Left out: %s could not run %d of %s. Seed %d: %s", f.Contender, f.Count, f.First.Kind, f.First.Seed, f.Why)
}

func (s *Survey) headline() string {
	var cases, broken, groups, groupsBroken, onlyOurs, onlyTheirs int
	for _, c := range s.Cases {
		if !c.ran() {
			continue
		}
		ours, theirs := c.Outcomes[0], c.Outcomes[len(c.Outcomes)-1]
		cases, groups, groupsBroken = cases+1, groups+ours.Groups, groupsBroken+ours.GroupsBroken
		switch {
		case ours.Broken != nil && theirs.Broken != nil:
			broken++
		case ours.Broken != nil:
			broken, onlyOurs = broken+1, onlyOurs+1
		case theirs.Broken != nil:
			onlyTheirs++
		}
	}
	text := fmt.Sprintf("%s broke a promise in %d of %d cases", s.Contenders[0], broken, cases)
	if groups > cases {
		text += fmt.Sprintf(", and in %d of their %d groups", groupsBroken, groups)
	}
	if s.Paired() {
		text += fmt.Sprintf(". Against %s, it broke %d cases that had held, and mended %d", s.Contenders[1], onlyOurs, onlyTheirs)
	}
	return text + "."
}
