// Package search makes scenarios up from a seed, freely or by named kind, and
// cuts one that breaks a promise down to what it takes to repeat that.
package search

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/steadycast/steadycast/lab/scenario"
)

// Plan is a made-up scenario, in a form that is easy to take things out of.
type Plan struct {
	// Labels say what kind of plan it is, for a survey to sum up by.
	Labels []string

	seed     uint64
	duration time.Duration
	relays   int
	settings []string // further keys at the top of the file
	links    []group  // that belong to no one group
	cameras  []group
	viewers  []group
	faults   []string
}

// group is a group of cameras or viewers, with a link of the same name. Traits
// are keys with their values, and any of them may be left out.
type group struct {
	name   string
	camera string // that viewers watch
	behind string // a link that their video crosses before their own
	traits []string
	link   []string
}

func (p Plan) clone() Plan {
	p.cameras, p.viewers, p.faults = slices.Clone(p.cameras), slices.Clone(p.viewers), slices.Clone(p.faults)
	for _, groups := range [][]group{p.cameras, p.viewers} {
		for i := range groups {
			groups[i].traits, groups[i].link = slices.Clone(groups[i].traits), slices.Clone(groups[i].link)
		}
	}
	return p
}

// String returns the plan as a scenario file.
func (p Plan) String() string {
	var b strings.Builder
	fmt.Fprintf(&b, "seed: %d\nduration: %gs\nrelays: %d\n", p.seed, p.duration.Seconds(), p.relays)
	for _, setting := range p.settings {
		fmt.Fprintln(&b, setting)
	}
	b.WriteString("links:\n")
	for _, g := range slices.Concat(p.links, p.cameras, p.viewers) {
		fmt.Fprintf(&b, "  %s: {%s}\n", g.name, strings.Join(g.link, ", "))
	}
	list := func(key string, groups []group) {
		fmt.Fprintf(&b, "%s:\n", key)
		for _, g := range groups {
			keys := []string{"name: " + g.name, "path: [" + g.name + "]"}
			if g.behind != "" {
				keys[1] = "path: [" + g.behind + ", " + g.name + "]"
			}
			if g.camera != "" {
				keys = append(keys, "watch: {cameras: "+g.camera+"}")
			}
			fmt.Fprintf(&b, "  - {%s}\n", strings.Join(append(keys, g.traits...), ", "))
		}
	}
	list("cameras", p.cameras)
	list("viewers", p.viewers)
	if len(p.faults) > 0 {
		fmt.Fprintf(&b, "faults:\n  - {%s}\n", strings.Join(p.faults, "}\n  - {"))
	}
	return b.String()
}

// Scenario resolves the plan.
func (p Plan) Scenario() (*scenario.Scenario, error) {
	return scenario.Parse(fmt.Sprintf("search-%d.yaml", p.seed), []byte(p.String()), scenario.Options{})
}
