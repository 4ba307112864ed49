package survey

import (
	"bytes"
	_ "embed"
	"encoding/json"
	"errors"
	"html/template"
	"os"
	"path/filepath"
	"slices"

	"github.com/steadycast/steadycast/lab/report"
	"github.com/steadycast/steadycast/lab/search"
)

//go:embed page.html
var page string

// Write leaves survey.html and survey.json in a directory, and each case's scenario under cases/.
func (s *Survey) Write(dir string) error {
	figures, err := json.Marshal(s)
	if err != nil {
		return err
	}
	html, err := s.page()
	if err != nil {
		return err
	}
	files := map[string][]byte{"survey.json": append(figures, '\n'), "survey.html": html}
	for _, c := range s.Cases {
		files[filepath.Join("cases", c.Name()+".yaml")] = []byte(c.Scenario())
	}
	if err := os.MkdirAll(filepath.Join(dir, "cases"), 0o777); err != nil {
		return err
	}
	for name, content := range files {
		err = errors.Join(err, os.WriteFile(filepath.Join(dir, name), content, 0o666))
	}
	return err
}

func (s *Survey) page() ([]byte, error) {
	const worstShown = 40
	t, err := template.New("page").Funcs(template.FuncMap{
		"style": report.Style, "titles": titles, "cells": cells, "about": about, "strip": s.strip, "figures": (*Case).figures,
		"headline": s.headline, "failures": s.failures, "worstTitle": s.worstTitle, "brokenTitle": s.brokenTitle,
		"newlyBroken": (*Case).newlyBroken,
		"worst":       func() []*Case { return s.worst(worstShown) },
		"breaksMost":  func(r Row) string { return r.breaksMost(len(r.Promises)) },
		"tile": func(key string) cell {
			return s.Totals[0].cell(measures[slices.IndexFunc(measures, func(m measure) bool { return m.key == key })])
		},
		"measures": func() []measure { return measures }, "asides": func() []measure { return asides }, "rows": s.rows,
		"legend": func() string { return legend }, "caution": func() string { return caution },
	}).Parse(page)
	if err != nil {
		return nil, err
	}
	var html bytes.Buffer
	err = t.Execute(&html, s)
	return html.Bytes(), err
}

func titles(columns []measure) (titles []string) {
	for _, m := range columns {
		titles = append(titles, m.title)
	}
	return titles
}

func cells(columns []measure, r Row) (cells []cell) {
	for _, m := range columns {
		cells = append(cells, r.cell(m))
	}
	return cells
}

func about(name string) string {
	if i := slices.IndexFunc(search.All, func(k search.Kind) bool { return k.Name == name }); i >= 0 {
		return search.All[i].About
	}
	return ""
}

// mark is one case in the strip of its kind.
type mark struct {
	*Case
	Class string
}

// strip returns a kind's cases in the order of their seeds, each marked by what became of it.
func (s *Survey) strip(kind string) (marks []mark) {
	for _, c := range s.Cases {
		if c.Kind != kind || !c.ran() {
			continue
		}
		class := "kept"
		switch ours, theirs := c.Outcomes[0], c.Outcomes[len(c.Outcomes)-1]; {
		case ours.Broken != nil && theirs.Broken != nil && s.Paired():
			class = "both"
		case ours.Broken != nil:
			class = "lost"
		case theirs.Broken != nil:
			class = "mended"
		}
		marks = append(marks, mark{c, class})
	}
	return marks
}
