package main

import (
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/steadycast/steadycast/lab/sweep"
)

func TestSimExitsWithTheVerdictAndLeavesItsFiles(t *testing.T) {
	const sound = "duration: 4s\ncameras: [{name: cam, layers: [300kbps]}]\nviewers: [{name: v, watch: {cameras: cam}, join: {over: 0s}}]\n"
	for _, tc := range []struct {
		rule, scenario string
		command        simCommand
		status         int
		says, report   string
	}{
		{"every promise held", sound, simCommand{Record: true}, 0, "", "report.json"},
		{"a sweep keeps each seed's report", sound, simCommand{Seeds: sweep.Seeds{4, 5}}, 0, "", "seed-5/report.json"},
		{"a promise broke", sound + "faults: [{at: 0s, do: kill, relay: 0}]", simCommand{}, 1, "broken", "report.json"},
		{"a bad key is placed", sound + "relais: 2", simCommand{}, 2, "test.yaml:4: relais: unknown key", ""},
		{"a bad flag is the user's too", sound, simCommand{Only: []string{"w"}}, 2, `no viewer group "w"`, ""},
	} {
		c := tc.command
		c.Out, c.Policy = t.TempDir(), "steadycast"
		c.File = filepath.Join(c.Out, "test.yaml")
		if err := os.WriteFile(c.File, []byte(tc.scenario), 0o666); err != nil {
			t.Fatal(err)
		}
		var exit exitError
		if err := c.Run(t.Context()); err != nil && !errors.As(err, &exit) {
			exit = exitError{1, err}
		}
		if exit.status != tc.status || exit.status != 0 && !strings.Contains(exit.Error(), tc.says) {
			t.Errorf("%s: exit %d with %v, want %d with %q", tc.rule, exit.status, exit.error, tc.status, tc.says)
		}
		if text, err := os.ReadFile(filepath.Join(c.Out, tc.report)); tc.report != "" && !json.Valid(text) {
			t.Errorf("%s: there is no %s: %v", tc.rule, tc.report, err)
		}
	}
}
