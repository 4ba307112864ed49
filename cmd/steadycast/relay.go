package main

import (
	"context"
	"encoding/json"
	"errors"
	"log/slog"
	"os"

	"github.com/steadycast/steadycast/internal/server"
)

type relayCommand struct {
	server.Config `embed:""`

	LogLevel  slog.Level `group:"Output" default:"info" placeholder:"LEVEL" help:"debug, info, warn or error (default: ${default})."`
	LogFormat string     `group:"Output" default:"text" enum:"text,json" help:"text or json."`
	Announce  bool       `group:"Output" help:"Print the addresses listened on as a line of JSON, for whoever asked for port 0."`
}

func (c *relayCommand) Run(ctx context.Context) error {
	options := &slog.HandlerOptions{Level: c.LogLevel}
	c.Log = slog.New(slog.NewTextHandler(os.Stderr, options))
	if c.LogFormat == "json" {
		c.Log = slog.New(slog.NewJSONHandler(os.Stderr, options))
	}
	relay, err := server.Start(c.Config)
	if errors.Is(err, server.ErrConfig) {
		return badInput(err)
	} else if err != nil {
		return err
	}
	if c.Announce {
		json.NewEncoder(os.Stdout).Encode(relay.Addrs())
	}
	return relay.Wait(ctx)
}
