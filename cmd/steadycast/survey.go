package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/steadycast/steadycast/internal/send/wayback"
	"github.com/steadycast/steadycast/lab/baseline"
	"github.com/steadycast/steadycast/lab/search"
	"github.com/steadycast/steadycast/lab/sim"
	"github.com/steadycast/steadycast/lab/survey"
	"github.com/steadycast/steadycast/lab/sweep"
)

type surveyCommand struct {
	Kinds   []string    `arg:"" optional:"" name:"kind" help:"Populations, such as links, or kinds, such as links/far. By default links, crowds, faults and cameras."`
	Seeds   sweep.Seeds `default:"1-40" help:"Make up a case of each kind for each of these."`
	Policy  string      `default:"steadycast" help:"What chooses layers, as for sim."`
	Against string      `placeholder:"OTHER" xor:"against" help:"Compare, on the same cases, with another policy, the path of another steadycast, an earlier survey.json, chance (the same design with other luck) or detail (the same with 15 frames a second on the lower layers)."`
	Out     string      `placeholder:"DIR" help:"Where to write survey.html, survey.json and each case's scenario."`
	Workers int         `placeholder:"N" help:"The most cores to use. The result is the same with any number."`
	// List and Print are off because they run nothing, and have no gain to measure. Turn them on to find a kind's
	// name, or to take a case to sim. journal/decisions/lab/survey.md has the kinds.
	List   bool   `help:"Run nothing, but list the kinds."`
	Print  bool   `help:"Run nothing, but print the cases, as scenarios for sim."`
	Limits string `placeholder:"FILE" help:"Fail if a population's figure is past its limit in this file."`
	// Tighten makes the gate keep a gain, to within three standard errors; it has no figure of its own. It is off
	// because it rewrites the file that judges. Turn it on after a gain, by make survey-limits. See journal/decisions/lab/survey.md.
	Tighten bool `xor:"against" help:"Also move those limits as near to the figures as chance allows, or make the file. None is loosened."`

	// MaxAsymmetry is off as a relay's is. Turn it on for far viewers: server.Config has the gain, from
	// journal/decisions/ages/asymmetry.md.
	MaxAsymmetry wayback.Asymmetry `placeholder:"N" help:"Give the relays of both sides this --max-asymmetry."`
}

func (c *surveyCommand) Run(ctx context.Context) error {
	if c.List {
		table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
		for _, kind := range search.All {
			fmt.Fprintf(table, "%s\t%s\n", kind.Name, kind.About)
		}
		return table.Flush()
	}
	if len(c.Kinds) == 0 {
		c.Kinds = search.Populations
	}
	kinds, err := search.Kinds(c.Kinds...)
	if err != nil {
		return badInput(err)
	}
	return c.run(ctx, kinds)
}

// run is also how the search command surveys its own generators.
func (c *surveyCommand) run(ctx context.Context, kinds []search.Kind) error {
	cases, err := survey.Cases(kinds, c.Seeds)
	if err != nil {
		return err
	}
	if c.Print {
		var scenarios []string
		for _, c := range cases {
			scenarios = append(scenarios, c.Scenario())
		}
		_, err := fmt.Print(strings.Join(scenarios, "---\n"))
		return err
	}
	// Whatever the user can get wrong shows now, and not after minutes of work.
	contenders, err := c.contenders()
	if err == nil && c.Out != "" {
		err = os.MkdirAll(c.Out, 0o777)
	}
	limits, limitsErr := c.limits()
	if err = cmp.Or(err, limitsErr); err != nil {
		return badInput(err)
	}

	began, bar := time.Now(), survey.Bar{Out: os.Stderr, Terminal: isTerminal(os.Stderr)}
	s, err := survey.Run(ctx, cases, contenders, survey.Options{
		Workers:  cmp.Or(max(c.Workers, 0), runtime.GOMAXPROCS(0)),
		Progress: func(p survey.Progress) { bar.Show(p, time.Since(began)) },
	})
	if err != nil {
		return err
	}
	s.Command = strings.Join(append([]string{"steadycast"}, os.Args[1:]...), " ")
	s.Print(os.Stdout)
	if c.Out != "" {
		if err := s.Write(c.Out); err != nil {
			return err
		}
		fmt.Println("See", filepath.Join(c.Out, "survey.html"))
	}
	if err := errors.Join(s.Err(), limits.Check(s)); err != nil || !c.Tighten {
		return err
	}
	limits.Tighten(s)
	return limits.Write(c.Limits, s)
}

func (c *surveyCommand) contenders() ([]survey.Contender, error) {
	policy, err := baseline.Named(c.Policy)
	if err != nil {
		return nil, err
	}
	options := sim.Options{Policy: policy, Asymmetry: c.MaxAsymmetry}
	ours := survey.Local(cmp.Or(c.Policy, "steadycast"), options)
	var theirs survey.Contender
	switch {
	case c.Tighten || c.Against == "chance":
		theirs = survey.Chance("chance", options)
	case c.Against == "detail":
		theirs = survey.Detail("detail", options)
	case c.Against == "":
		return []survey.Contender{ours}, nil
	case filepath.Ext(c.Against) == ".json":
		theirs, err = survey.Saved(c.Against)
	case strings.ContainsRune(c.Against, filepath.Separator):
		_, err = exec.LookPath(c.Against)
		var flags []string
		if c.MaxAsymmetry != 0 {
			flags = []string{"--max-asymmetry", fmt.Sprint(c.MaxAsymmetry)}
		}
		theirs = survey.Build(c.Against, flags...)
	default:
		if options.Policy, err = baseline.Named(c.Against); err != nil {
			err = fmt.Errorf("--against: %w; or give chance, a survey.json, or a path such as ./%s", err, c.Against)
		}
		theirs = survey.Local(c.Against, options)
	}
	return []survey.Contender{ours, theirs}, err
}

func (c *surveyCommand) limits() (survey.Limits, error) {
	if c.Limits == "" && c.Tighten {
		return nil, errors.New("--tighten needs --limits FILE to write to")
	}
	if c.Limits == "" {
		return nil, nil
	}
	limits, err := survey.ReadLimits(c.Limits)
	if c.Tighten && errors.Is(err, fs.ErrNotExist) {
		return survey.Limits{}, nil
	}
	return limits, err
}

func isTerminal(file *os.File) bool {
	info, err := file.Stat()
	return err == nil && info.Mode()&os.ModeCharDevice != 0 && os.Getenv("TERM") != "dumb"
}
