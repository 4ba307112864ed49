package main

import (
	"fmt"
	"os"

	"github.com/steadycast/steadycast/lab/sweep"
)

type compareCommand struct {
	Dir string `arg:"" type:"existingdir" help:"Holds each run's report.json, as SCENARIO@POLICY@SEED.json."`
}

func (c *compareCommand) Run() error {
	if err := sweep.Compare(os.Stdout, os.DirFS(c.Dir)); err != nil {
		return badInput(fmt.Errorf("%s: %w", c.Dir, err))
	}
	return nil
}
