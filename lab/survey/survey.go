// Package survey measures a design on a population of made-up scenarios, or
// two designs on the same ones. One seed says little: any change to the system
// redraws its luck. So a survey sums up by kind, and gives each difference
// with the interval that chance leaves around it.
package survey

import (
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"

	"github.com/steadycast/steadycast/lab/search"
	"github.com/steadycast/steadycast/lab/sweep"
)

// Case is one made-up scenario, and how each contender fared in it.
type Case struct {
	Kind   string   `json:"kind"`
	Seed   uint64   `json:"seed"`
	Labels []string `json:"labels,omitempty"`
	// Digest tells whether a case in a saved survey was this very scenario.
	Digest   string    `json:"digest"`
	Outcomes []Outcome `json:"outcomes"`

	plan search.Plan
	work int // in viewer-seconds, which is about what a run costs
}

// Cases makes up a case of each kind for each seed.
func Cases(kinds []search.Kind, seeds sweep.Seeds) ([]*Case, error) {
	const perCamera = 4 // it sends all its layers, where most viewers get a low one
	var cases []*Case
	for _, kind := range kinds {
		for _, seed := range slices.Compact(slices.Sorted(slices.Values(seeds))) {
			plan := kind.Plan(seed)
			s, err := plan.Scenario()
			if err != nil {
				return nil, fmt.Errorf("%s makes a bad scenario: %w", kind.Name, err)
			}
			cases = append(cases, &Case{
				Kind: kind.Name, Seed: seed, Labels: plan.Labels, Digest: fmt.Sprintf("%.8x", sha256.Sum256([]byte(plan.String()))),
				plan: plan, work: (perCamera*len(s.Cameras) + len(s.Viewers)) * int(s.Duration.Seconds()),
			})
		}
	}
	return cases, nil
}

// Name returns the case's name, such as links-far-7, which is also its file's.
func (c *Case) Name() string {
	return fmt.Sprintf("%s-%d", strings.ReplaceAll(c.Kind, "/", "-"), c.Seed)
}

// Scenario returns the case as a file that steadycast sim runs to the same figures.
func (c *Case) Scenario() string { return fmt.Sprintf("name: %s\n%v", c.Name(), c.plan) }

// ran reports whether every contender has figures for the case. Only then does it count for any.
func (c *Case) ran() bool {
	return !slices.ContainsFunc(c.Outcomes, func(o Outcome) bool { return o.Failure != "" })
}

// Survey is what a run of many cases found.
type Survey struct {
	Command string `json:"command,omitempty"`
	// Contenders names the design in question, and in a comparison then the one
	// that it is set against. Outcomes and figures come in this order.
	Contenders []string `json:"contenders"`
	// Totals has a row for all cases and for each population, and Kinds one for each kind and label.
	Totals []Row   `json:"totals"`
	Kinds  []Row   `json:"kinds"`
	Cases  []*Case `json:"cases"`
}

// Options is how to run a survey. None of it changes the result.
type Options struct {
	Workers  int
	Progress func(Progress) // may be nil; it is called after each run, one call at a time
}

// Run has one contender, or two, run every case. A case that one of them cannot
// run is reported and left out of the figures. Run fails only if ctx ends.
func Run(ctx context.Context, cases []*Case, contenders []Contender, o Options) (*Survey, error) {
	type run struct {
		*Case
		side int
	}
	s, meter := &Survey{Cases: cases}, meter{report: o.Progress}
	var runs []run
	for _, c := range cases {
		c.Outcomes = make([]Outcome, len(contenders))
		for side := range contenders {
			runs = append(runs, run{c, side})
			meter.expect(c.work)
		}
	}
	// The largest go first, or the last of them would leave all other cores idle.
	slices.SortStableFunc(runs, func(a, b run) int { return cmp.Compare(b.work, a.work) })
	_, err := sweep.Each(runs, max(o.Workers, 1), func(r run) (struct{}, error) {
		outcome, err := contenders[r.side].Run(ctx, r.Case)
		if err != nil {
			outcome = Outcome{Failure: err.Error()}
		}
		r.Outcomes[r.side] = outcome
		meter.finish(r.work)
		return struct{}{}, ctx.Err()
	})
	if err != nil {
		return nil, err
	}
	for _, c := range contenders {
		s.Contenders = append(s.Contenders, c.Name)
	}
	s.sumUp()
	return s, nil
}

// Paired reports whether the survey is a comparison.
func (s *Survey) Paired() bool { return len(s.Contenders) == 2 }

// Err returns an error if the first contender failed in a case, which is a crash
// of its own, or if no case is left to give figures.
func (s *Survey) Err() error {
	for _, c := range s.Cases {
		if failure := c.Outcomes[0].Failure; failure != "" {
			return fmt.Errorf("%s failed in %s: %s", s.Contenders[0], c.Name(), failure)
		}
	}
	if !slices.ContainsFunc(s.Cases, (*Case).ran) {
		return fmt.Errorf("%s could run none of the cases", s.Contenders[len(s.Contenders)-1])
	}
	return nil
}
