//go:build unix

package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime/debug"
	"slices"
	"strings"
	"time"

	"github.com/steadycast/steadycast/internal/send/wayback"
	"github.com/steadycast/steadycast/lab/baseline"
	"github.com/steadycast/steadycast/lab/drill"
	"github.com/steadycast/steadycast/lab/record"
	"github.com/steadycast/steadycast/lab/report"
	"github.com/steadycast/steadycast/lab/scenario"
)

type drillCommand struct {
	File string  `arg:"" help:"The scenario."`
	Seed *uint64 `placeholder:"N" help:"In place of the file's."`
	Out  string  `placeholder:"DIR" help:"Where to write report.html, report.json and the relays' logs."`
	// Record is as for sim: off for its size, and on to have a run judged again. That gain has no figure. See
	// journal/decisions/lab/checker-that-streams.md.
	Record  bool             `help:"Also keep the record there."`
	Traces  string           `placeholder:"DIR" help:"Where the scenario's traces are."`
	Only    []string         `placeholder:"GROUP" help:"Leave out the viewers of all other groups. A name may be a pattern, such as far-*."`
	Browser scenario.Program `enum:",chromium,firefox" default:"" help:"Use this for every viewer that is a browser: chromium or firefox."`
	Policy  string           `enum:"steadycast,plain-gcc,base-only" default:"steadycast" help:"What chooses layers: steadycast, or the baseline plain-gcc or base-only."`

	// MaxAsymmetry is off as a relay's is. Turn it on for far viewers: server.Config has the gain, from
	// journal/decisions/ages/asymmetry.md.
	MaxAsymmetry wayback.Asymmetry `placeholder:"N" help:"Give the relays this --max-asymmetry."`
	// KernelTCP runs WebSockets on Linux's own TCP, and not the model's: one scenario had 1 breach there, for 3. It is
	// off because it needs a network namespace. Turn it on, by the script, to check a change to how TCP is fed. See
	// journal/decisions/tcp/tcp-window.md.
	KernelTCP bool `name:"kernel-tcp" hidden:"" help:"For scripts/kernel-drill."`
	// Crowds is drill.Options', which says what it gains and why it is off.
	Crowds bool `help:"Run cameras and viewers many to a loop, for far less CPU. Every frame is still checked."`
	// Events is off because nothing reads it but a person. Turn it on to learn who froze, when and where. See
	// journal/decisions/speed/where-the-time-goes.md.
	Events string `placeholder:"FILE" help:"List there each viewer's sessions, pictures and late packets."`

	Relays []string   `group:"Relays that are already up" placeholder:"URL" help:"Use these, and start none. Faults are then yours to inflict."`
	Token  string     `group:"Relays that are already up" env:"STEADYCAST_TOKEN" help:"One that may watch and publish every camera."`
	Part   drill.Part `group:"Relays that are already up" placeholder:"I/N" help:"Run this machine's share of the clients, and write its verdict or its record for steadycast check."`
	Start  time.Time  `group:"Relays that are already up" placeholder:"TIME" help:"When the run begins, such as 2027-01-04T15:04:05Z."`
	// PlainHTTP is client.Network's, which says what it gains and why it is off.
	PlainHTTP bool `group:"Relays that are already up" name:"plain-http" help:"Send the token to http:// relays on other machines ($$STEADYCAST_PLAIN_HTTP)."`
}

func (c *drillCommand) Run(ctx context.Context) error {
	switch {
	case (c.Record || c.Part.Count > 1) && c.Out == "":
		return badInput(errors.New("a record needs --out DIR to be written to"))
	case c.Policy != "steadycast" && c.Relays != nil:
		return badInput(errors.New("--policy needs relays that the drill starts; leave out one of --policy and --relays"))
	case c.MaxAsymmetry != 0 && c.Relays != nil:
		return badInput(errors.New("--max-asymmetry needs relays that the drill starts; give it to those of --relays yourself"))
	}
	s, err := scenario.Load(c.File, scenario.Options{Seed: c.Seed, Traces: c.Traces, Only: c.Only})
	if err != nil {
		return badInput(err)
	}
	for i, v := range s.Viewers {
		if v.InBrowser() && c.Browser != "" {
			s.Viewers[i].Program = c.Browser
		}
	}
	self, err := os.Executable()
	if err != nil {
		return err
	}
	options := drill.Options{
		Command: []string{self, "drill-relay", c.Policy}, Logs: c.Out, Progress: os.Stderr, KernelTCP: c.KernelTCP, Asymmetry: c.MaxAsymmetry, Crowds: c.Crowds,
		Relays: c.Relays, Token: c.Token, PlainHTTP: c.PlainHTTP, Part: c.Part, Start: c.Start,
	}
	if err := options.Check(s); err != nil {
		return badInput(err)
	}
	if c.Events != "" {
		file, err := os.Create(c.Events)
		if err != nil {
			return badInput(err)
		}
		defer file.Close()
		lines := bufio.NewWriterSize(file, 1<<20) // so that a crowd's loop seldom waits for the disk
		defer lines.Flush()
		options.Events = lines
	}
	if c.Part.Count > 1 {
		alone, ok := c.Part.Alone(s)
		if !ok {
			return c.recordPart(ctx, s, options)
		}
		s, options.Part = alone, drill.Part{}
	}
	judge, err := report.Begin(s, report.Options{Dir: c.Out, Record: c.Record, Title: "drill, " + c.Policy})
	if err != nil {
		return badInput(err)
	}
	if c.Crowds && os.Getenv("GOGC") == "" { // real clients do not all stop for one collector
		debug.SetGCPercent(400)
	}
	timing, err := drill.Run(ctx, s, judge, options)
	if err != nil {
		return err
	}
	judge.Notes = append(append(s.Caveats(), browserNotes(s)...), timing.String())
	judge.Notes = append(judge.Notes, s.ModelCaveats()...)
	if c.Crowds {
		judge.Notes = append(judge.Notes, fmt.Sprintf("%d of %d cameras and viewers ran in crowds.", drill.Crowded(s), len(s.Clients())))
	}
	verdict, err := judge.Finish()
	if err != nil {
		return err
	}
	verdict.Summary(os.Stdout)
	if c.Part.Count > 1 {
		file, err := verdict.WritePart(report.Part{Number: c.Part.Index + 1, Of: c.Part.Count, Start: c.Start})
		if err != nil {
			return err
		}
		fmt.Printf("That is this part alone. Give %s and those of all %d parts to: steadycast check\n", file, c.Part.Count)
	}
	return verdict.Err()
}

// browserNotes says whose figures are a browser's.
func browserNotes(s *scenario.Scenario) (notes []string) {
	for _, program := range []scenario.Program{scenario.Chromium, scenario.Firefox} {
		var groups []string
		for _, v := range s.Viewers {
			if v.Program == program {
				groups = append(groups, v.Group)
			}
		}
		if groups != nil {
			notes = append(notes, fmt.Sprintf("Judged by the screen of %s: %s.", program, strings.Join(slices.Compact(groups), ", ")))
		}
	}
	return notes
}

// recordPart runs a part that cannot be judged without the rest.
func (c *drillCommand) recordPart(ctx context.Context, s *scenario.Scenario, options drill.Options) error {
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
type drillRelayCommand struct {
	Policy string `arg:""`
}

func (c *drillRelayCommand) Run(ctx context.Context) error {
	policy, err := baseline.Named(c.Policy)
	if err != nil {
		return badInput(err)
	}
	return drill.ServeRelay(ctx, policy, os.Stdin, os.Stdout)
}
