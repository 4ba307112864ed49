package soak

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"text/tabwriter"
)

const (
	// wander is how far a figure may rise under load, from the run's second
	// quarter to its last. The first is left out, since a rest came before it.
	wander = 0.1
	// leastServed is the share of long stays that must have had a picture. It is
	// not all: a camera may leave just as its viewer comes.
	leastServed = 0.9
)

// gauges are what is judged, and how much more of it the second rest may find.
var gauges = []struct {
	name  string
	of    func(Holdings) float64
	slack float64
	kept  bool // by Go's runtime for later, so a rest says nothing of it
}{
	{"resident MiB", func(h Holdings) float64 { return h.ResidentMiB }, 2, true},
	{"heap MiB", func(h Holdings) float64 { return h.HeapMiB }, 1, false},
	{"goroutines", func(h Holdings) float64 { return h.Goroutines }, 3, false},
	{"descriptors", func(h Holdings) float64 { return h.Files }, 3, false},
}

// Result is the verdict on a run, as soak.json has it.
type Result struct {
	// Faults is what was not flat. It is empty if all was.
	Faults    []string   `json:"faults"`
	Visits    Visits     `json:"visits"`
	Processes []*Process `json:"processes"`
}

// judge takes the relays, and last the clients' process.
func judge(processes []*Process, visits Visits) *Result {
	r := &Result{Faults: []string{}, Visits: visits, Processes: processes}
	fault := func(format string, a ...any) { r.Faults = append(r.Faults, fmt.Sprintf(format, a...)) }
	if visits.Served == 0 || float64(visits.Served) < leastServed*float64(visits.LongStays) {
		fault("only %d of the %d viewers who stayed %v had a picture, so the relays were not put to work", visits.Served, visits.LongStays, longStay)
	}
	// A relay's load comes and goes with its cameras, and only the cluster's is even.
	relays, clients := processes[:len(processes)-1], processes[len(processes)-1]
	for _, g := range gauges {
		for _, p := range []*Process{together(relays), clients} {
			if early, late := p.quarter(1, g.of), p.quarter(3, g.of); late > early*(1+wander)+g.slack {
				fault("%s: %s rose from %.1f to %.1f under load", p.Name, g.name, early, late)
			}
		}
		for _, p := range processes {
			if warm, end := g.of(p.Warm), g.of(p.End); !g.kept && end > warm+g.slack {
				fault("%s: %s rose from %.1f to %.1f between the rests", p.Name, g.name, warm, end)
			}
		}
	}
	return r
}

// together adds up what relays held under load.
func together(relays []*Process) *Process {
	sum := &Process{Name: "the relays together", Loaded: make([]Holdings, samples)}
	for _, p := range relays {
		for i, h := range p.Loaded {
			s := sum.Loaded[i]
			sum.Loaded[i] = Holdings{s.ResidentMiB + h.ResidentMiB, s.HeapMiB + h.HeapMiB, s.Goroutines + h.Goroutines, s.Files + h.Files}
		}
	}
	return sum
}

// quarter returns a figure's median in one quarter of the run, counted from 0.
func (p *Process) quarter(n int, of func(Holdings) float64) float64 {
	var values []float64
	for _, h := range p.Loaded[n*len(p.Loaded)/4 : (n+1)*len(p.Loaded)/4] {
		values = append(values, of(h))
	}
	slices.Sort(values)
	return values[len(values)/2]
}

// Summary writes the figures for a person.
func (r *Result) Summary(w io.Writer) {
	v := r.Visits
	fmt.Fprintf(w, "%d viewers and %d cameras came, and %d of them vanished without a goodbye.\n", v.Viewers, v.Cameras, v.Vanished)
	fmt.Fprintf(w, "%d of the %d viewers who stayed %v had a picture.\n\n", v.Served, v.LongStays, longStay)
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', tabwriter.AlignRight)
	fmt.Fprintln(table, "\t\tfirst rest\t1st quarter\t2nd\t3rd\t4th\tlast rest\t")
	for _, g := range gauges {
		for _, p := range r.Processes {
			fmt.Fprintf(table, "%s\t%s\t%.1f\t", g.name, p.Name, g.of(p.Warm))
			for n := range 4 {
				fmt.Fprintf(table, "%.1f\t", p.quarter(n, g.of))
			}
			fmt.Fprintf(table, "%.1f\t\n", g.of(p.End))
		}
	}
	table.Flush()
	if len(r.Faults) == 0 {
		fmt.Fprintln(w, "\nMemory, goroutines and file descriptors stayed flat.")
	}
}

// Err returns an error unless all stayed flat.
func (r *Result) Err() error {
	if len(r.Faults) == 0 {
		return nil
	}
	return errors.New("the soak failed:\n  " + strings.Join(r.Faults, "\n  "))
}
