//go:build unix

package main

import (
	"context"
	"os"
	"path/filepath"
	"time"

	"github.com/steadycast/steadycast/lab/soak"
)

type soakCommand struct {
	For     time.Duration `default:"1h" help:"How long under load. A warm-up and two rests add 8 to 11 minutes."`
	Relays  int           `default:"3" help:"How many to start, as one cluster."`
	Cameras int           `default:"15" help:"How many publish at any moment."`
	Viewers int           `default:"90" help:"How many watch at any moment."`
	Out     string        `placeholder:"DIR" help:"Where to write soak.json, and each process's heap and goroutines at each rest."`
}

func (c *soakCommand) Run(ctx context.Context) error {
	self, err := os.Executable()
	if err != nil {
		return err
	}
	options := soak.Options{
		Command: []string{self}, Relays: c.Relays, Cameras: c.Cameras, Viewers: c.Viewers,
		For: c.For, Profiles: c.Out, Progress: os.Stderr,
	}
	if err := options.Check(); err != nil {
		return badInput(err)
	}
	if c.Out != "" {
		if err := os.MkdirAll(c.Out, 0o777); err != nil {
			return badInput(err)
		}
	}
	result, err := soak.Run(ctx, options)
	if err != nil {
		return err
	}
	result.Summary(os.Stdout)
	if c.Out != "" {
		if err := writeJSON(filepath.Join(c.Out, "soak.json"), result); err != nil {
			return err
		}
	}
	return result.Err()
}
