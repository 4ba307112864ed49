package main

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"

	"github.com/steadycast/steadycast/lab/check"
	"github.com/steadycast/steadycast/lab/search"
	"github.com/steadycast/steadycast/lab/sweep"
)

type searchCommand struct {
	Seeds sweep.Seeds `default:"1-20" help:"Make up one scenario for each of these."`
	Out   string      `placeholder:"DIR" help:"Where to write each failure, as a small scenario file."`
	// Shared and Faults add to the plain cases, and are off so that a failure has few causes. Turn them on after a
	// change to crowds or to failover. What they add was not measured apart. See journal/bugs/lab/random-search.md.
	Shared bool `help:"Also try links that several viewers share."`
	Faults bool `help:"Also try several relays, and faults among them."`
	// These four each replace the plain cases, which is why they are off. Turn on the one for the part that you
	// changed. None has a gain of its own to measure; what each found is in journal/bugs/failover/fault-search.md (Cluster),
	// journal/bugs/lab/random-search.md (Uplinks, Encoders) and journal/decisions/shared-links/shared-uplinks.md (Crowds).
	Cluster  bool `help:"Instead, try short scenarios of plain links, small relays and many faults."`
	Uplinks  bool `help:"Instead, try one camera on a hard uplink."`
	Encoders bool `help:"Instead, try one camera of an odd kind, and plain links."`
	Crowds   bool `help:"Instead, survey crowds of 2 to 1,000 behind one link, and sum up by kind."`
	// Told is off as a relay's --sites is. Turn it on to try named sites: of 132 crowds, 79, 88 and 107 kept every
	// promise, in the order of its values. See journal/decisions/shared-links/named-sites.md.
	Told search.Told `enum:"nothing,addresses,capacity" default:"nothing" help:"What the relays are told of each crowd, as a named site: nothing, addresses or capacity."`
	Kind string      `placeholder:"links/far" help:"Instead, try the cases of one of the survey's kinds."`
	// Survey tells which failures matter, a gain that has no figure. It is off because it leaves no small case to work
	// on. Turn it on to weigh a change. See journal/bugs/lab/random-search.md.
	Survey  bool `help:"Boil nothing down, but sum up as the survey command does."`
	Workers int  `placeholder:"N" help:"The most cores to use."`
}

func (c *searchCommand) Run(ctx context.Context) error {
	kind, err := c.kind()
	if err != nil {
		return badInput(err)
	}
	if c.Survey || c.Crowds {
		return (&surveyCommand{Seeds: c.Seeds, Out: c.Out, Workers: c.Workers}).run(ctx, []search.Kind{kind})
	}
	if c.Out != "" {
		if err := os.MkdirAll(c.Out, 0o777); err != nil {
			return badInput(err)
		}
	}
	judge := func(p search.Plan) (*check.Result, error) {
		s, err := p.Scenario()
		if err != nil {
			return nil, err
		}
		return sweep.Judge(ctx, s, nil)
	}
	workers := cmp.Or(max(c.Workers, 0), runtime.GOMAXPROCS(0))
	held, err := sweep.Each(c.Seeds, workers, func(seed uint64) (bool, error) {
		findings, err := search.Try(kind.Plan(seed), judge)
		for _, f := range findings {
			err = cmp.Or(err, c.keep(seed, f))
		}
		return len(findings) == 0, err
	})
	if err != nil {
		return err
	}
	if broken := slices.DeleteFunc(held, func(held bool) bool { return held }); len(broken) > 0 {
		return fmt.Errorf("promises broke in %d of %d scenarios", len(broken), len(c.Seeds))
	}
	fmt.Printf("Every promise held in %d scenarios.\n", len(c.Seeds))
	return nil
}

func (c *searchCommand) kind() (search.Kind, error) {
	if c.Kind == "" {
		scope := search.Scope{Shared: c.Shared, Faults: c.Faults, Cluster: c.Cluster, Uplinks: c.Uplinks, Encoders: c.Encoders, Crowds: c.Crowds, Told: c.Told}
		return scope.Kind(), nil
	}
	kinds, err := search.Kinds(c.Kind)
	if err != nil {
		return search.Kind{}, err
	}
	if len(kinds) > 1 {
		return search.Kind{}, fmt.Errorf("%s is a whole population; name one kind, such as %s", c.Kind, kinds[0].Name)
	}
	return kinds[0], nil
}

func (c *searchCommand) keep(seed uint64, f search.Finding) error {
	name := fmt.Sprintf("%v-%d.yaml", f.Promise, seed)
	text := fmt.Sprintf("# Broke %v at %v\n%v", f.Promise, f.Violation, f.Plan)
	fmt.Printf("%s\n%s\n", name, text)
	if c.Out == "" {
		return nil
	}
	return os.WriteFile(filepath.Join(c.Out, name), []byte(text), 0o666)
}
