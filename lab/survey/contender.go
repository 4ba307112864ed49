package survey

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"

	"github.com/steadycast/steadycast/internal/protocol/media"
	"github.com/steadycast/steadycast/lab/check"
	"github.com/steadycast/steadycast/lab/scenario"
	"github.com/steadycast/steadycast/lab/sim"
	"github.com/steadycast/steadycast/lab/sweep"
)

// Contender is a design that can be put through a case.
type Contender struct {
	Name string
	// Run takes one core, and is called for many cases at once.
	Run func(context.Context, *Case) (Outcome, error)
}

// Local runs cases in this process.
func Local(name string, o sim.Options) Contender { return local(name, o, func(*scenario.Scenario) {}) }

// Chance is the same design as Local in the same cases, but with other luck:
// the links and cameras are the same, and their losses, jitter and frames are
// not. What differs between the two is what a change of no merit would show.
func Chance(name string, o sim.Options) Contender { return local(name, o, changeLuck) }

func changeLuck(s *scenario.Scenario) { *s = *s.Redrawn(1) }

// Detail is the same design as Local in the same cases, but each camera's two lower layers have
// about 15 frames a second, as those of the agent's ladder for detail do.
func Detail(name string, o sim.Options) Contender { return local(name, o, thinLowerLayers) }

func thinLowerLayers(s *scenario.Scenario) {
	const fps = 15
	for i := range s.Cameras {
		c := &s.Cameras[i]
		stride := media.Stride(c.FPS, fps)
		c.KeepEvery = []int{stride, stride, 1}[:len(c.Layers)]
	}
}

func local(name string, o sim.Options, alter func(*scenario.Scenario)) Contender {
	return Contender{name, func(ctx context.Context, c *Case) (_ Outcome, err error) {
		// A rare crash is a finding, and must not cost the other thousand runs.
		defer func() {
			if crash := recover(); crash != nil {
				err = fmt.Errorf("panic: %v", crash)
			}
		}()
		s, err := scenario.Parse(c.Name(), []byte(c.Scenario()), scenario.Options{})
		if err != nil {
			return Outcome{}, err
		}
		alter(s)
		result, err := sweep.JudgeWith(ctx, s, o)
		if err != nil {
			return Outcome{}, err
		}
		return outcomeOf(result), nil
	}}
}

// Build runs cases by another steadycast's sim command, with these flags. That
// build's own simulator and checker judge it.
func Build(binary string, flags ...string) Contender {
	return Contender{filepath.Base(binary), func(ctx context.Context, c *Case) (Outcome, error) {
		dir, err := os.MkdirTemp("", "steadycast-survey-")
		if err != nil {
			return Outcome{}, err
		}
		defer os.RemoveAll(dir)
		file := filepath.Join(dir, "case.yaml")
		if err := os.WriteFile(file, []byte(c.Scenario()), 0o666); err != nil {
			return Outcome{}, err
		}
		var stderr strings.Builder
		command := exec.CommandContext(ctx, binary, append([]string{"sim", file, "--out", dir, "--workers", "1"}, flags...)...)
		command.Stderr = &stderr
		// It exits with 1 for a broken promise too, so the report says whether it finished.
		exit := command.Run()
		report, err := os.ReadFile(filepath.Join(dir, "report.json"))
		if err != nil {
			return Outcome{}, errors.New(cmp.Or(complaint(stderr.String(), file), fmt.Sprint(cmp.Or(exit, err))))
		}
		var result check.Result
		if err := json.Unmarshal(report, &result); err != nil {
			return Outcome{}, fmt.Errorf("its report.json: %w", err)
		}
		outcome := outcomeOf(&result)
		outcome.FirstReading = !bytes.Contains(report, []byte(`"smoothness"`))
		return outcome, nil
	}}
}

// complaint returns the line in which a command said why it stopped, less the name of a temporary file.
func complaint(stderr, file string) string {
	for line := range strings.Lines(strings.ReplaceAll(stderr, file+":", "line ")) {
		if why, ok := strings.CutPrefix(line, "steadycast: "); ok || strings.HasPrefix(line, "panic: ") {
			return strings.TrimSpace(why)
		}
	}
	return ""
}

// Saved runs nothing, but gives the first contender's outcomes from an earlier survey.json.
func Saved(file string) (Contender, error) {
	text, err := os.ReadFile(file)
	if err != nil {
		return Contender{}, err
	}
	var saved Survey
	if json.Unmarshal(text, &saved) != nil || len(saved.Contenders) == 0 {
		return Contender{}, fmt.Errorf("%s is not the survey.json of a finished survey", file)
	}
	outcomes := map[string]Outcome{}
	for _, c := range saved.Cases {
		if c != nil && len(c.Outcomes) > 0 {
			outcomes[c.Digest] = c.Outcomes[0]
		}
	}
	return Contender{"saved " + saved.Contenders[0], func(_ context.Context, c *Case) (Outcome, error) {
		outcome, found := outcomes[c.Digest]
		if !found {
			return Outcome{}, fmt.Errorf("%s does not have this case", file)
		}
		return outcome, nil
	}}, nil
}
