package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/steadycast/steadycast/lab/drill"
	"github.com/steadycast/steadycast/lab/record"
	"github.com/steadycast/steadycast/lab/report"
	"github.com/steadycast/steadycast/lab/scenario"
)

type drillCommand struct {
	File   string  `arg:"" help:"The scenario."`
	Seed   *uint64 `placeholder:"N" help:"In place of the file's."`
	Out    string  `placeholder:"DIR" help:"Where to write report.html, report.json and the relays' logs."`
	Record bool    `help:"Also keep the record there."`
	Traces string  `placeholder:"DIR" help:"Where the scenario's traces are."`

	Relays []string   `group:"Relays that are already up" placeholder:"URL" help:"Use these, and start none. Faults are then yours to inflict."`
	Token  string     `group:"Relays that are already up" env:"STEADYCAST_TOKEN" help:"One that may watch and publish every camera."`
	Part   drill.Part `group:"Relays that are already up" placeholder:"I/N" help:"Run this machine's share of the clients, and write its record for steadycast check."`
	Start  time.Time  `group:"Relays that are already up" placeholder:"TIME" help:"When the run begins, such as 2027-01-04T15:04:05Z."`
}

func (c *drillCommand) Run(ctx context.Context) error {
	s, err := scenario.Load(c.File, scenario.Options{Seed: c.Seed, Traces: c.Traces})
	if err != nil {
		return badInput(err)
	}
	self, err := os.Executable()
	if err != nil {
		return err
	}
	options := drill.Options{
		Command: []string{self, "drill-relay"}, Logs: c.Out, Progress: os.Stderr,
		Relays: c.Relays, Token: c.Token, Part: c.Part, Start: c.Start,
	}
	if err := options.Check(s); err != nil {
		return badInput(err)
	}
	if c.Part.Count > 1 {
		return c.runPart(ctx, s, options)
	}
	judge, err := report.Begin(s, report.Options{Dir: c.Out, Record: c.Record, Title: "drill"})
	if err != nil {
		return badInput(err)
	}
	timing, err := drill.Run(ctx, s, judge, options)
	if err != nil {
		return err
	}
	judge.Notes = append(judge.Notes, timing.String())
	verdict, err := judge.Finish()
	if err != nil {
		return err
	}
	verdict.Summary(os.Stdout)
	return verdict.Err()
}

// runPart only records: one part of a run cannot be judged without the rest.
func (c *drillCommand) runPart(ctx context.Context, s *scenario.Scenario, options drill.Options) error {
	if c.Out == "" {
		return badInput(errors.New("a part's record needs a place; give --out"))
	}
	if err := os.MkdirAll(c.Out, 0o777); err != nil {
		return badInput(err)
	}
	file := filepath.Join(c.Out, fmt.Sprintf("record-%d.gz", c.Part.Index+1))
	writer, err := record.Create(file, s)
	if err != nil {
		return badInput(err)
	}
	timing, err := drill.Run(ctx, s, writer, options)
	if err := errors.Join(err, writer.Close()); err != nil {
		return err
	}
	fmt.Printf("%v\nWrote %s. Give all %d parts' records to: steadycast check\n", timing, file, c.Part.Count)
	return nil
}

// drillRelayCommand is how a drill starts its relays.
type drillRelayCommand struct{}

func (c *drillRelayCommand) Run(ctx context.Context) error {
	return drill.ServeRelay(ctx, nil, os.Stdin, os.Stdout)
}
