//go:build unix

package main

import (
	"cmp"
	"context"
	"encoding/json"
	"net"
	"os"
	"path/filepath"
	"runtime/debug"
	"time"

	"github.com/steadycast/steadycast/lab/bench"
)

type benchCommand struct {
	Viewers   int     `default:"300" help:"How many watch."`
	Cameras   int     `placeholder:"N" help:"How many publish (default: one for six viewers)."`
	Zipf      float64 `placeholder:"S" help:"Spread viewers over cameras by Zipf's law, such as 1.1, and not evenly."`
	Rush      int     `placeholder:"N" help:"This many more viewers arrive within one second, at full load."`
	Storm     int     `placeholder:"N" help:"This many standbys join at once, at full load, and as many offers of each kind are refused."`
	Mix       string  `enum:"top,fleet,field,base" default:"top" help:"The layers that viewers ask for: top, base, or fleet (70% base, 23% middle, 7% top). With field they have those layers because their links are thin."`
	Apart     bool    `help:"Each viewer has an address of its own, as with --mix field. Otherwise a relay takes them all for one crowd."`
	WebSocket bool    `name:"websocket" help:"Viewers use a WebSocket, and not UDP."`
	Secure    bool    `help:"The relay uses TLS and checks tokens."`
	AllLayers bool    `help:"Cameras send every layer, and not only those that are watched."`
	Detail    bool    `help:"The two lower layers have 15 frames a second, as with the camera agent's default, and not 30."`
	Joins     int     `placeholder:"N" help:"Measure no video, but this many joins, idle standbys and refusals, such as 2000."`
	AtOnce    int     `placeholder:"N" help:"How many offers of --storm or --joins are open at a time (default: 32)."`
	// Native measures Go clients, of which a core carried 507 for 492 pages, in one run each. It is off because
	// inspectors use the page. Turn it on to compare with an older build. See journal/decisions/speed/what-a-page-costs.md.
	Native  bool          `help:"Viewers connect as the Go client does, and not as the page. Builds that are older than the page's tunnel need it."`
	Ramp    time.Duration `placeholder:"TIME" help:"How long viewers take to join (default: a second for each 100)."`
	Settle  time.Duration `default:"30s" help:"From then until the measurement. Links count as steady after 30s."`
	Measure time.Duration `default:"20s" help:"How long to measure."`
	Out     string        `placeholder:"DIR" help:"Where to write bench.json and the relay's metrics, or joins.json."`

	Relays   int    `group:"Our own relay" default:"1" help:"Start a cluster of so many, and add up what they use."`
	Cores    int    `group:"Our own relay" placeholder:"N" help:"Keep the relays to so many, and the clients to the rest."`
	Capacity int    `group:"Our own relay" placeholder:"N" help:"Its --capacity (default: twice its share of the viewers)."`
	Loops    int    `group:"Our own relay" placeholder:"N" help:"Its --loops (default: as many as it needs)."`
	Profile  string `group:"Our own relay" placeholder:"FILE" help:"Write its CPU profile."`
	Netns    string `group:"Our own relay" placeholder:"FILE" help:"A network namespace to run it in, by nsenter. scripts/bench-veth makes one."`
	Address  net.IP `group:"Our own relay" placeholder:"IP" help:"Where it listens (default: 127.0.0.1). With --mix field, the upper half of that /8 must be routed to this machine."`
	Binary   string `group:"Our own relay" placeholder:"FILE" help:"Another build of steadycast to run it from."`

	WHIP  string `group:"Another server on this machine" name:"whip" placeholder:"URL" help:"Where to publish, with {camera} for the name."`
	WHEP  string `group:"Another server on this machine" name:"whep" placeholder:"URL" help:"Where to watch, likewise."`
	PID   int    `group:"Another server on this machine" name:"pid" placeholder:"N" help:"Its process."`
	Token string `group:"Another server on this machine" env:"STEADYCAST_TOKEN" help:"A bearer token for both."`
}

func (c *benchCommand) Run(ctx context.Context) error {
	self, err := os.Executable()
	if err != nil {
		return err
	}
	options := bench.Options{
		Viewers: c.Viewers, Cameras: cmp.Or(c.Cameras, (c.Viewers+5)/6), Zipf: c.Zipf, Rush: c.Rush, Native: c.Native,
		Ramp: cmp.Or(c.Ramp, time.Duration(c.Viewers)*time.Second/100), Settle: c.Settle, Measure: c.Measure,
		Command: []string{cmp.Or(c.Binary, self)}, Relays: c.Relays, Cores: c.Cores, Capacity: c.Capacity,
		Loops: c.Loops, Address: c.Address, AllLayers: c.AllLayers, Detail: c.Detail,
		Storm: c.Storm, AtOnce: c.AtOnce, Mix: bench.Mix(c.Mix), Apart: c.Apart, WebSocket: c.WebSocket, Secure: c.Secure,
		Profile: c.Profile, Progress: os.Stderr,
	}
	if c.Netns != "" {
		options.Command = append([]string{"nsenter", "--net=" + c.Netns}, options.Command...)
	}
	if foreign := (bench.Foreign{WHIP: c.WHIP, WHEP: c.WHEP, PID: c.PID, Token: c.Token}); foreign != (bench.Foreign{Token: c.Token}) {
		options.Foreign = &foreign
	}
	if err = options.Check(); c.Joins != 0 {
		err = options.CheckJoins(c.Joins)
	}
	if err != nil {
		return badInput(err)
	}
	if c.Out != "" {
		if err := os.MkdirAll(c.Out, 0o777); err != nil {
			return badInput(err)
		}
		options.Metrics = filepath.Join(c.Out, "metrics.txt")
	}
	// Real clients do not all stop for one collector.
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(400)
	}
	if c.Joins > 0 {
		result, err := bench.RunJoins(ctx, options, c.Joins)
		if err != nil {
			return err
		}
		result.Summary(os.Stdout)
		return c.write("joins.json", result)
	}
	result, err := bench.Run(ctx, options)
	if err != nil {
		return err
	}
	result.Summary(os.Stdout)
	return cmp.Or(c.write("bench.json", result), result.Err())
}

func (c *benchCommand) write(name string, result any) error {
	if c.Out == "" {
		return nil
	}
	return writeJSON(filepath.Join(c.Out, name), result)
}

func writeJSON(path string, value any) error {
	text, err := json.MarshalIndent(value, "", "  ")
	if err != nil {
		return err
	}
	return os.WriteFile(path, append(text, '\n'), 0o666)
}
