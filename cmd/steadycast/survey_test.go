package main

import (
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/lab/check"
	"github.com/steadycast/steadycast/lab/survey"
	"github.com/steadycast/steadycast/lab/sweep"
)

func TestSimRepeatsACaseThatASurveyWroteOut(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	read := func(file string, into any) {
		if err := json.Unmarshal(testkit.Must(os.ReadFile(filepath.Join(dir, file))), into); err != nil {
			t.Fatal(err)
		}
	}
	if err := (&surveyCommand{Kinds: []string{"cameras/tight-uplink"}, Seeds: sweep.Seeds{3}, Out: dir}).Run(t.Context()); err != nil {
		t.Fatal(err)
	}
	again := simCommand{File: filepath.Join(dir, "cases", "cameras-tight-uplink-3.yaml"), Out: dir}
	_ = again.Run(t.Context()) // whether the promises held is not the point
	var surveyed survey.Survey
	var simulated check.Result
	read("survey.json", &surveyed)
	read("report.json", &simulated)
	if o := surveyed.Cases[0].Outcomes[0]; o.Kbps == 0 || o.Kbps != simulated.MeanVideoKbps || o.Smoothness != simulated.Smoothness.Mean {
		t.Errorf("the survey found %+v, and sim %+v", o, simulated.Figures)
	}
}

func TestASurveyRefusesBadInputBeforeItRuns(t *testing.T) {
	for rule, c := range map[string]surveyCommand{
		"an unknown kind":           {Kinds: []string{"link"}},
		"an unknown policy":         {Against: "old"},
		"a build that is not there": {Against: "./no-such-build"},
		"limits that are not there": {Limits: "no-such.yaml"},
		"no file to tighten":        {Tighten: true},
	} {
		var exit exitError
		if err := c.Run(t.Context()); !errors.As(err, &exit) || exit.status != 2 {
			t.Errorf("%s: got %v", rule, err)
		}
	}
}
