package main

import (
	"context"
	"log/slog"
	"time"

	"github.com/steadycast/steadycast/client"
)

// pathFlags name the modems of a client command.
type pathFlags struct {
	// Path took a van's time without a picture from 4.6% to 0.67%. It is off because only the operator knows which
	// interfaces may carry video. Give it on a machine with two modems. See journal/decisions/layers/two-modems.md.
	Path        []string `env:"STEADYCAST_PATH" placeholder:"INTERFACE" help:"Use this interface, such as wwan0, or the one with this address. Give it for each modem, and the video goes over them all."`
	MeteredPath []string `env:"STEADYCAST_METERED_PATH" placeholder:"INTERFACE" help:"Like --path, but it carries video only while the others fail."`
}

func (f pathFlags) paths() (paths []client.Path) {
	for _, name := range f.Path {
		paths = append(paths, client.Path{Name: name})
	}
	for _, name := range f.MeteredPath {
		paths = append(paths, client.Path{Name: name, Metered: true})
	}
	return paths
}

// logPaths logs each change in a client's paths, and their figures every minute, until it stops.
func logPaths(ctx context.Context, log *slog.Logger, paths func() []client.PathStats) {
	var last []client.PathStats
	for tick, seconds := time.Tick(time.Second), 1; ; seconds++ {
		select {
		case <-tick:
		case <-ctx.Done():
			return
		}
		now := paths()
		if now == nil {
			return
		}
		for i, p := range now {
			switch {
			case last != nil && p.State == last[i].State && p.Address == last[i].Address:
			case p.State == client.PathUp:
				log.Info("a path is up", "path", p.Name, "address", p.Address, "metered", p.Metered)
			case p.State == client.PathAbsent:
				log.Warn("a path is absent", "path", p.Name, "why", p.Problem)
			default:
				log.Warn("no relay answers by UDP on a path; has it a signal, and a default route?", "path", p.Name)
			}
			if seconds%60 == 0 {
				log.Info("path", "path", p.Name, "state", p.State, "rtt", p.RTT.Round(time.Millisecond), "sent_bytes", p.Sent, "received_bytes", p.Received)
			}
		}
		last = now
	}
}
