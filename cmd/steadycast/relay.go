package main

import (
	"context"
	"encoding/json"
	"errors"
	"log/slog"
	"os"
	"path/filepath"

	"github.com/alecthomas/kong"

	"github.com/steadycast/steadycast/internal/base/headroom"
	"github.com/steadycast/steadycast/internal/base/prefetch"
	"github.com/steadycast/steadycast/internal/server"
	"github.com/steadycast/steadycast/internal/server/settings"
	"github.com/steadycast/steadycast/internal/transport"
)

type relayCommand struct {
	File settings.File `name:"config" placeholder:"FILE" help:"A YAML file whose keys are the names of these flags. Flags and the environment win over it."`

	server.Config `embed:""`

	LogLevel  slog.Level `group:"Output" env:"LOG_LEVEL" default:"info" placeholder:"LEVEL" help:"debug, info, warn or error (default: ${default})."`
	LogFormat string     `group:"Output" env:"LOG_FORMAT" default:"text" enum:"text,json" help:"text or json."`
	// Announce tells a parent process which ports were taken; there is no measured gain, and no journal entry. It is
	// off because a person reads them in the log. Turn it on in a script that asks for port 0.
	Announce bool `group:"Output" env:"ANNOUNCE" help:"Print the addresses listened on as a line of JSON, for whoever asked for port 0."`
	// AlwaysThrifty is relay.Config.Thrifty, which says when to use it.
	AlwaysThrifty bool `hidden:"" env:"ALWAYS_THRIFTY" help:"Treat calm viewers as a busy relay does."`

	parsed bool
}

// viewerHeap is what a viewer adds to the heap, with its standby and its share of a camera.
const viewerHeap = 256 << 10

// BeforeReset is called by kong before it reads the environment. An empty variable,
// as Compose makes of one that is unset, gives no value.
func (*relayCommand) BeforeReset(path *kong.Path) error {
	for _, flag := range path.Command.Flags {
		for _, name := range flag.Envs {
			if os.Getenv(name) == "" {
				os.Unsetenv(name)
			}
		}
	}
	return nil
}

// AfterApply notes that the defaults are in, so that whatever is still empty was given so.
func (c *relayCommand) AfterApply() error {
	c.parsed = true
	return nil
}

// check refuses the values that a server.Config takes for "not given".
func (c *relayCommand) check() error {
	switch {
	case !c.parsed:
	case c.Listen == "":
		return errors.New("--listen is empty; give an address, such as :8080")
	case c.UDP == "":
		return errors.New("--udp is empty; give an address, such as :8189")
	case c.Capacity == 0:
		return errors.New("--capacity is 0; give a number of viewers")
	}
	return nil
}

func (c *relayCommand) Run(ctx context.Context) error {
	if err := c.check(); err != nil {
		return badInput(c.File.Locate(err))
	}
	log, done := openLog(c.LogFormat, c.LogLevel)
	defer done()
	c.Log, c.Lab.Thrifty = log, c.AlwaysThrifty
	hugePages := prefetch.HugePages(min(c.Capacity, 1<<15) * viewerHeap)
	go hugePages.Keep(ctx)
	transport.Reserve(1)
	if cache, err := os.UserCacheDir(); err == nil {
		c.CacheDir = filepath.Join(cache, "steadycast")
	}
	c.StateHome = userStateDir
	relay, err := server.Start(c.Config)
	if errors.Is(err, server.ErrConfig) {
		return badInput(c.File.Locate(err))
	} else if err != nil {
		return c.File.Locate(err)
	}
	if os.Getenv("GOGC") == "" {
		go headroom.Govern(ctx, relay.VideoLoad)
	}
	if c.Announce {
		json.NewEncoder(os.Stdout).Encode(relay.Addrs())
	}
	return relay.Wait(ctx)
}
