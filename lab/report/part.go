package report

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/steadycast/steadycast/lab/check"
)

// Part names one machine's share of a run, which was judged where it ran.
type Part struct {
	Number, Of int       // from 1
	Start      time.Time // tells one run from another
}

// partFile is a part's verdict, in the form that adds up.
type partFile struct {
	Part
	Report     Report
	GroupOrder []string
	Whole      *check.Sheet
	Groups     map[string]*check.Sheet
}

// WritePart keeps the report beside its other files, for [Join], and returns the file's name.
func (r *Report) WritePart(part Part) (string, error) {
	file := partFile{Part: part, Report: *r, GroupOrder: r.GroupOrder, Whole: r.Sheet, Groups: map[string]*check.Sheet{}}
	for name, figures := range r.Groups {
		file.Groups[name] = figures.Sheet
	}
	text, err := json.Marshal(file)
	if err != nil {
		return "", err
	}
	path := filepath.Join(r.dir, fmt.Sprintf("part-%d.json", part.Number))
	return path, os.WriteFile(path, text, 0o666)
}

// Join returns the report of a whole run from the files of all its parts. Its
// figures are those that one checker would have found. With a dir, it writes report.json.
func Join(paths []string, dir string) (*Report, error) {
	parts, err := readParts(paths)
	if err != nil {
		return nil, err
	}
	first := parts[0].Report
	r := &Report{Title: fmt.Sprintf("%s, in %d parts", first.Title, len(parts)), Result: &check.Result{
		Scenario: first.Scenario, Seed: first.Seed, Seconds: first.Seconds, Relays: first.Relays,
		Groups: map[string]check.Figures{}, SharedLinks: []check.SharedLink{},
	}}
	whole, groups := new(check.Sheet), map[string]*check.Sheet{}
	for _, p := range parts {
		whole.Add(p.Whole)
		r.Delayed = r.Delayed.Add(p.Report.Delayed)
		for _, name := range p.GroupOrder {
			if groups[name] == nil {
				groups[name], r.GroupOrder = new(check.Sheet), append(r.GroupOrder, name)
			}
			groups[name].Add(p.Groups[name])
		}
		r.Cameras, r.SharedLinks = r.Cameras+p.Report.Cameras, append(r.SharedLinks, p.Report.SharedLinks...)
		for _, note := range p.Report.Notes {
			r.Notes = append(r.Notes, fmt.Sprintf("Part %d: %s", p.Number, note))
		}
	}
	r.Figures = whole.Figures()
	for name, sheet := range groups {
		r.Groups[name] = sheet.Figures()
	}
	if dir == "" {
		return r, nil
	}
	text, err := json.MarshalIndent(r, "", " ")
	if err = errors.Join(err, os.MkdirAll(dir, 0o777)); err != nil {
		return nil, err
	}
	return r, os.WriteFile(filepath.Join(dir, "report.json"), append(text, '\n'), 0o666)
}

// readParts returns every part of one run, in order. A run that lacks one must not pass.
func readParts(paths []string) ([]partFile, error) {
	parts := make([]partFile, len(paths))
	for i, path := range paths {
		text, err := os.ReadFile(path)
		if err != nil {
			return nil, err
		}
		p, first := &parts[i], &parts[0]
		switch {
		case json.Unmarshal(text, p) != nil || p.Whole == nil || p.Report.Result == nil ||
			slices.ContainsFunc(p.GroupOrder, func(name string) bool { return p.Groups[name] == nil }):
			return nil, fmt.Errorf("%s is not a part's verdict; give the part-N.json files that `drill --part` wrote", path)
		case p.Of != first.Of || !p.Start.Equal(first.Start) || p.Report.Scenario != first.Report.Scenario || p.Report.Seed != first.Report.Seed:
			return nil, fmt.Errorf("%s and %s are parts of different runs", paths[0], path)
		}
	}
	slices.SortFunc(parts, func(a, b partFile) int { return a.Number - b.Number })
	for i := range max(len(parts), parts[0].Of) {
		if i >= len(parts) || parts[i].Number != i+1 {
			return nil, fmt.Errorf("part %d of %d is missing, or another is given twice; give each once", min(i+1, parts[0].Of), parts[0].Of)
		}
	}
	return parts, nil
}
