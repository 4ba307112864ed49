package search

import (
	"iter"
	"slices"
	"strings"
	"time"

	"github.com/steadycast/steadycast/lab/check"
)

// Judge runs a plan, and returns the checker's verdict.
type Judge func(Plan) (*check.Result, error)

// Finding is a plan that breaks a promise, and nothing can be left out of it.
type Finding struct {
	Plan      Plan
	Promise   check.Promise
	Violation check.Violation
}

// Try runs a plan, and returns a finding for each promise that it breaks.
func Try(p Plan, judge Judge) (findings []Finding, err error) {
	result, err := judge(p)
	if err != nil {
		return nil, err
	}
	for _, promise := range result.Broken() {
		f := Finding{p, promise, result.Promises[promise.String()].Examples[0]}
		if err := f.shrink(judge); err != nil {
			return nil, err
		}
		findings = append(findings, f)
	}
	return findings, nil
}

// shrink takes the first simpler plan that still breaks the promise, until none does.
func (f *Finding) shrink(judge Judge) error {
	for shrunk := true; shrunk; {
		shrunk = false
		for simpler := range f.simplifications() {
			result, err := judge(simpler)
			if err != nil {
				return err
			}
			if tally := result.Promises[f.Promise.String()]; tally.Broke() {
				f.Plan, f.Violation, shrunk = simpler, tally.Examples[0], true
				break
			}
		}
	}
	return nil
}

// simplifications yields plans with something left out, the boldest first.
func (f *Finding) simplifications() iter.Seq[Plan] {
	p := f.Plan
	var edits []func(*Plan)
	edit := func(applies bool, change func(*Plan)) {
		if applies {
			edits = append(edits, change)
		}
	}
	for i := range p.viewers {
		edit(len(p.viewers) > 1, func(p *Plan) { p.viewers = p.viewers[i : i+1]; p.dropUnwatched() })
	}
	// These two limit a share of time, which any one freeze exceeds in a short run.
	isShare := f.Promise == check.RightLayer || f.Promise == check.BaseFlows
	for _, after := range []time.Duration{5 * time.Second, 40 * time.Second} {
		end := time.Duration(f.Violation.At)*time.Second + after
		edit(end < p.duration && !isShare, func(p *Plan) { p.duration = end })
	}
	for i := range p.viewers {
		edit(len(p.viewers) > 1, func(p *Plan) { p.viewers = slices.Delete(p.viewers, i, i+1); p.dropUnwatched() })
	}
	for i := range p.faults {
		edit(true, func(p *Plan) { p.faults = slices.Delete(p.faults, i, i+1) })
	}
	edit(len(p.faults) == 0 && p.relays > 1, func(p *Plan) { p.relays = 1 })
	for i, list := range p.traits() {
		for j := range *list {
			edit(true, func(p *Plan) {
				list := p.traits()[i]
				*list = slices.Delete(*list, j, j+1)
			})
		}
	}
	return func(yield func(Plan) bool) {
		for _, change := range edits {
			simpler := p.clone()
			if change(&simpler); !yield(simpler) {
				return
			}
		}
	}
}

func (p *Plan) dropUnwatched() {
	p.cameras = slices.DeleteFunc(p.cameras, func(camera group) bool {
		return !slices.ContainsFunc(p.viewers, func(viewer group) bool {
			name, _, _ := strings.Cut(viewer.camera, ",") // more keys may follow
			return name == camera.name
		})
	})
}

// traits returns every list of traits in the plan.
func (p *Plan) traits() (lists []*[]string) {
	for _, groups := range [][]group{p.cameras, p.viewers} {
		for i := range groups {
			lists = append(lists, &groups[i].traits, &groups[i].link)
		}
	}
	return lists
}
