package main

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/steadycast/steadycast/lab/record"
	"github.com/steadycast/steadycast/lab/report"
)

type checkCommand struct {
	Records []string `arg:"" name:"record" help:"The record of a run, or the record or part-N.json of each machine that took part."`
	Out     string   `placeholder:"DIR" help:"Where to write report.html and report.json."`
}

func (c *checkCommand) Run(ctx context.Context) error {
	if filepath.Ext(c.Records[0]) == ".json" {
		verdict, err := report.Join(c.Records, c.Out)
		if err != nil {
			return badInput(err)
		}
		verdict.Summary(os.Stdout)
		return verdict.Err()
	}
	reader, err := record.Open(c.Records...)
	if err != nil {
		return badInput(err)
	}
	defer reader.Close()
	judge, err := report.Begin(reader.Scenario, report.Options{Dir: c.Out, Title: "from its record"})
	if err != nil {
		return badInput(err)
	}
	told := time.Now()
	progress := func(at time.Duration) {
		if time.Since(told) >= 5*time.Second {
			told = time.Now()
			fmt.Fprintf(os.Stderr, "checked %s of %s\n", at, reader.Scenario.Duration)
		}
	}
	census := record.NewCensus(judge, reader.Scenario.Relays)
	if err := cmp.Or(reader.Replay(ctx, census, progress), census.Err()); err != nil {
		return badInput(err)
	}
	verdict, err := judge.Finish()
	if err != nil {
		return err
	}
	verdict.Summary(os.Stdout)
	return verdict.Err()
}
