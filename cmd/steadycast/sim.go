package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"runtime/pprof"
	"slices"
	"time"

	"github.com/steadycast/steadycast/internal/send/feed"
	"github.com/steadycast/steadycast/internal/send/wayback"
	"github.com/steadycast/steadycast/lab/baseline"
	"github.com/steadycast/steadycast/lab/check"
	"github.com/steadycast/steadycast/lab/record"
	"github.com/steadycast/steadycast/lab/report"
	"github.com/steadycast/steadycast/lab/scenario"
	"github.com/steadycast/steadycast/lab/sim"
	"github.com/steadycast/steadycast/lab/sweep"
)

type simCommand struct {
	File  string      `arg:"" help:"The scenario to run."`
	Seed  *uint64     `placeholder:"N" xor:"seed" help:"Use this seed, and not the file's."`
	Seeds sweep.Seeds `placeholder:"1-20" xor:"seed,viewer" help:"Run once for each seed, side by side, and print a table."`
	Out   string      `placeholder:"DIR" help:"Where to write report.html and report.json; with --seeds, in DIR/seed-N."`
	// Record lets another checker judge the run again; that gain has no figure. It is off for its size: the fleet's
	// record would be about 40 GB. Turn it on to look into a verdict. See journal/decisions/lab/checker-that-streams.md.
	Record  bool     `help:"Also write the record there, for steadycast check."`
	Policy  string   `default:"steadycast" help:"What chooses layers: steadycast, or the baseline plain-gcc or base-only."`
	Traces  string   `placeholder:"DIR" help:"Where the scenario's traces are, if not where it says."`
	Only    []string `placeholder:"GROUP" help:"Leave out the viewers of all other groups. A name may be a pattern, such as far-*."`
	Viewer  string   `placeholder:"NAME" xor:"viewer" help:"Print what happens to one viewer, such as office-7, four times a second."`
	Workers int      `placeholder:"N" help:"The most cores to use. The result is the same with any number."`
	Profile string   `placeholder:"FILE" help:"Write a CPU profile, for go tool pprof."`

	// MaxAsymmetry is off as a relay's is. Turn it on for far viewers: server.Config has the gain, from
	// journal/decisions/ages/asymmetry.md.
	MaxAsymmetry wayback.Asymmetry `placeholder:"N" help:"Give the relays this --max-asymmetry."`

	policy feed.NewPolicy
	salt   uint64
}

const noBrowsers = "NO BROWSER ran: the Go viewer stood in for each. Only a drill runs browsers."

func (c *simCommand) Run(ctx context.Context) (err error) {
	switch {
	case c.Record && c.Out == "":
		return badInput(errors.New("--record needs --out DIR to write to"))
	case c.Workers < 0:
		return badInput(errors.New("--workers must be 1 or more"))
	}
	if c.policy, err = baseline.Named(c.Policy); err != nil {
		return badInput(err)
	}
	if c.salt, err = sim.Salt(); err != nil {
		return badInput(err)
	}
	if c.Profile != "" {
		file, err := os.Create(c.Profile)
		if err != nil {
			return badInput(err)
		}
		defer file.Close()
		if err := pprof.StartCPUProfile(file); err != nil {
			return err
		}
		defer pprof.StopCPUProfile()
	}
	s, err := c.load(c.Seed)
	if err != nil {
		return err
	}
	sideBySide := max(1, min(len(c.Seeds), cmp.Or(c.Workers, runtime.GOMAXPROCS(0))))
	if sim.Prepare(s, sideBySide); c.Seeds != nil {
		if s.Browsers() > 0 {
			fmt.Println(noBrowsers)
		}
		return c.sweep(ctx, sideBySide)
	}
	verdict, err := c.once(ctx, s, c.Out, sim.Options{Workers: c.Workers, Progress: simProgress()})
	if err != nil {
		return err
	}
	verdict.Summary(os.Stdout)
	return verdict.Err()
}

func (c *simCommand) sweep(ctx context.Context, sideBySide int) error {
	results, err := sweep.Each(c.Seeds, sideBySide, func(seed uint64) (*check.Result, error) {
		s, err := c.load(&seed)
		if err != nil {
			return nil, err
		}
		out := c.Out
		if out != "" {
			out = filepath.Join(out, fmt.Sprintf("seed-%d", seed))
		}
		verdict, err := c.once(ctx, s, out, sim.Options{Workers: 1})
		if err != nil {
			return nil, err
		}
		return verdict.Result, nil
	})
	if err != nil {
		return err
	}
	sweep.Print(os.Stdout, results)
	if broken := slices.DeleteFunc(results, (*check.Result).Held); len(broken) > 0 {
		return fmt.Errorf("promises broke on %d of %d seeds", len(broken), len(c.Seeds))
	}
	return nil
}

func (c *simCommand) load(seed *uint64) (*scenario.Scenario, error) {
	s, err := scenario.Load(c.File, scenario.Options{Seed: seed, Traces: c.Traces, Only: c.Only})
	if err != nil {
		return nil, badInput(err)
	}
	return s, nil
}

func (c *simCommand) once(ctx context.Context, s *scenario.Scenario, out string, options sim.Options) (_ *report.Report, err error) {
	var diary *sim.Diary
	if c.Viewer != "" {
		if diary, err = sim.NewDiary(s, c.Viewer); err != nil {
			return nil, badInput(err)
		}
		defer diary.Print(os.Stdout)
	}
	judge, err := report.Begin(s, report.Options{Dir: out, Record: c.Record, Title: "sim, " + c.Policy})
	if err != nil {
		return nil, badInput(err)
	}
	if s.Browsers() > 0 {
		judge.Notes = append(judge.Notes, noBrowsers)
	}
	judge.Notes = append(judge.Notes, s.ModelCaveats()...)
	if c.salt != 0 {
		judge.Notes = append(judge.Notes, fmt.Sprintf("STEADYCAST_SALT=%d redrew this seed's luck.", c.salt))
	}
	sink := judge.Sink
	options.Asymmetry = c.MaxAsymmetry
	if options.Policy = c.policy; diary != nil {
		sink, options.Observe = record.Tee(sink, diary), diary.Observe
	}
	if err := sim.Run(ctx, s, sink, options); err != nil {
		return nil, err
	}
	return judge.Finish()
}

// simProgress says how far a long run has come, now and then.
func simProgress() func(at, of time.Duration) {
	began := time.Now()
	told := began
	return func(at, of time.Duration) {
		if time.Since(told) >= 10*time.Second {
			told = time.Now()
			left := time.Duration(float64(told.Sub(began)) * float64(of-at) / float64(at))
			fmt.Fprintf(os.Stderr, "simulated %v of %v; about %v to go\n", at, of, left.Round(time.Second))
		}
	}
}
