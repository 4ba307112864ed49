package check

import (
	"cmp"
	"slices"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/lab/record"
)

// Timeline is one viewer's run, for drawing.
type Timeline struct {
	Name, Group  string
	Good, Frozen float64 // shares of counted time
	Examples     map[Promise][]Violation

	Capacity   Steps[units.Bitrate] // C
	Rates      []units.Bitrate      // of the layers
	Target     Steps[int]
	Layer      Steps[int]
	Relay      Steps[int]
	Watching   Times
	Infeasible Times
	Steady     Times
	Freezes    Times
	Faults     []Fault // those on its path, and control_down

	Every   time.Duration // from one Sample to the next
	Samples []Sample
}

// Sample is a short time of a Timeline. Zero stands for nothing seen.
type Sample struct {
	AgeMs float32 // of the oldest frame delivered
	// The rest is what the relay said of itself.
	CapacityKbps, TargetKbps float32
	TrendMs, ThresholdMs     float32 // at the highest trend
}

// plot keeps a fixed number of samples, however long the run.
type plot struct {
	every   time.Duration
	samples []Sample
}

func newPlot(duration time.Duration, viewers int) plot {
	const budget, fewest, most = 3_000_000, 150, 900 // samples in all, and for each viewer
	n := min(most, max(fewest, budget/viewers))
	every := max(250*time.Millisecond, duration/time.Duration(n))
	return plot{every, make([]Sample, duration/every+1)}
}

func (p *plot) at(t time.Duration) *Sample {
	return &p.samples[min(max(0, int(t/p.every)), len(p.samples)-1)]
}

func (p *plot) age(t, age time.Duration) {
	s := p.at(t)
	s.AgeMs = max(s.AgeMs, float32(milliseconds(age)))
}

func (p *plot) status(e record.Status) {
	s := p.at(e.At)
	s.CapacityKbps, s.TargetKbps = float32(e.Capacity/units.Kbps), float32(e.Target/units.Kbps)
	if trend := float32(milliseconds(e.Trend)); s.ThresholdMs == 0 || trend > s.TrendMs {
		s.TrendMs, s.ThresholdMs = trend, float32(milliseconds(e.Threshold))
	}
}

// worstOf picks the viewers worth drawing, worst first: the lowest few by
// good-picture time, one who saw each broken promise, and each group's worst.
func worstOf(scores []score, faults *faults) (timelines []Timeline) {
	const lowest, most = 5, 24
	scores = slices.DeleteFunc(slices.Clone(scores), func(s score) bool { return s.counted == 0 })
	slices.SortStableFunc(scores, func(a, b score) int { return cmp.Compare(a.goodShare(), b.goodShare()) })
	var shown [Promises]bool
	groups := map[string]bool{}
	for i, s := range scores {
		pick := i < lowest || !groups[s.viewer.Group] && len(timelines) < most
		groups[s.viewer.Group] = true
		for p, t := range s.viewer.tallies {
			if t.Broke() && !shown[p] {
				pick, shown[p] = true, true
			}
		}
		if pick {
			timelines = append(timelines, s.timeline(faults))
		}
	}
	return timelines
}

func (s *score) timeline(faults *faults) Timeline {
	v := s.viewer
	t := Timeline{
		Name: v.Name, Group: v.Group, Good: s.goodShare(), Frozen: s.frozenShare(),
		Examples: map[Promise][]Violation{},
		Capacity: v.capacity, Rates: v.watches[0].camera.Layers, Target: v.target, Layer: v.layers,
		Watching: v.watching, Infeasible: v.watching.less(v.feasible), Steady: v.steady, Freezes: v.frozen(),
		Every: v.plot.every, Samples: v.plot.samples,
	}
	for p, tally := range v.tallies {
		if tally.Broke() {
			t.Examples[Promise(p)] = tally.Examples
		}
	}
	for _, r := range v.runs {
		t.Relay.set(r.first.delivered, r.source.relay)
	}
	for _, f := range faults.joined {
		if f.Relay == record.NoRelay || v.meets(f, f.From) {
			t.Faults = append(t.Faults, f)
		}
	}
	return t
}
