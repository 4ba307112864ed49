//go:build !unix

package main

import (
	"fmt"

	"github.com/alecthomas/kong"
)

// These pause and kill processes by signals, or time packets by the kernel's stamps.
type (
	demoCommand       = unavailable
	drillCommand      = unavailable
	drillRelayCommand = unavailable
	linkCommand       = unavailable
	benchCommand      = unavailable
	soakCommand       = unavailable
)

type unavailable struct {
	Arguments []string `arg:"" optional:"" passthrough:"all" help:"It needs Linux or macOS."`
}

func (unavailable) Run(command *kong.Context) error {
	return badInput(fmt.Errorf("%s needs Linux or macOS; on Windows, run the Linux build in WSL", command.Selected().Name))
}
