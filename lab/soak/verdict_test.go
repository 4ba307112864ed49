package soak

import (
	"slices"
	"strings"
	"testing"
)

func TestTheVerdict(t *testing.T) {
	idle, busy := Holdings{30, 4, 40, 12}, Holdings{80, 30, 900, 300}
	for _, tc := range []struct {
		rule   string
		change func(p *Process, v *Visits)
		fault  string
	}{
		{"the same throughout is flat", func(*Process, *Visits) {}, ""},
		{"one busy moment is no trend", func(p *Process, _ *Visits) { p.Loaded[samples-1].Goroutines *= 3 }, ""},
		{"nor is the climb after a rest", func(p *Process, _ *Visits) { clear(p.Loaded[:samples/4]) }, ""},
		{"memory that the runtime keeps for later is no leak", func(p *Process, _ *Visits) { p.End.ResidentMiB = 80 }, ""},
		{"memory that climbs under load is", func(p *Process, _ *Visits) {
			for i := range p.Loaded {
				p.Loaded[i].ResidentMiB += float64(i) / 2
			}
		}, "resident MiB rose"},
		{"a few goroutines show at the rest, though load hides them", func(p *Process, _ *Visits) { p.End.Goroutines += 4 }, "goroutines rose"},
		{"so do a few descriptors", func(p *Process, _ *Visits) { p.End.Files += 4 }, "descriptors rose"},
		{"and a hundred bytes for each viewer", func(p *Process, v *Visits) { p.End.HeapMiB += 100 * float64(v.Viewers) / (1 << 20) }, "heap MiB rose"},
		{"relays that serve nobody prove nothing", func(_ *Process, v *Visits) { v.Served /= 2 }, "not put to work"},
	} {
		p, visits := &Process{Name: "relay-0", Warm: idle, End: idle}, Visits{Viewers: 30000, LongStays: 15000, Served: 14900}
		clients := &Process{Name: "clients", Loaded: slices.Repeat([]Holdings{busy}, samples)}
		p.Loaded = slices.Clone(clients.Loaded)
		tc.change(p, &visits)
		got := strings.Join(judge([]*Process{p, clients}, visits).Faults, "; ")
		if (got == "") != (tc.fault == "") || !strings.Contains(got, tc.fault) {
			t.Errorf("%s: got %q, want %q", tc.rule, got, tc.fault)
		}
	}
}
