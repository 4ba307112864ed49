package relay

import (
	"slices"
	"testing"

	"github.com/steadycast/steadycast/internal/protocol/session"
)

func TestARushDoesNotBringInMoreViewersThanOneCoreCarries(t *testing.T) {
	const carries = 540 // the most that docs/performance.md has measured
	b := newBench(1200)
	b.config.Cores = 1
	for range 40 {
		b.now = b.now.Add(100 * ms)
		b.hear(next, 0)
		b.hear(third, 0)
		// A newcomer is on the base layer, and costs a tenth of what it will.
		busy := float64(b.Load().Viewers) / carries / 10
		b.Worked(b.now, session.Work{Loop: busy, Cores: busy})
		for range 30 {
			b.offer(newcomer)
		}
	}
	if n := b.Load().Viewers; n > carries {
		t.Errorf("one core took %d viewers", n)
	}
}

func TestFeedsAreToldWhenTheRelayHasNoTimeForARamp(t *testing.T) {
	for _, tc := range []struct {
		rule                string
		usual, last         session.Work
		strained, saturated bool
	}{
		{"at ease", session.Work{Loop: 0.3, Cores: 0.7}, session.Work{Loop: 0.3, Cores: 0.7}, false, false},
		{"half its loop is taken", session.Work{Loop: 0.5, Cores: 1}, session.Work{Loop: 0.5, Cores: 1}, true, false},
		{"half its cores are", session.Work{Loop: 0.3, Cores: 2}, session.Work{Loop: 0.3, Cores: 2}, true, false},
		{"a ramp has just taken the rest", session.Work{Loop: 0.5, Cores: 1}, session.Work{Loop: 0.9, Cores: 2}, true, true},
	} {
		b := newBench(1200)
		b.config.Cores = 4
		for _, work := range append(slices.Repeat([]session.Work{tc.usual}, 50), tc.last) {
			b.now = b.now.Add(100 * ms)
			b.Worked(b.now, work)
		}
		if strained, saturated := b.strain.trains.Strained(); strained != tc.strained || saturated != tc.saturated {
			t.Errorf("%s: strained = %v, saturated = %v", tc.rule, strained, saturated)
		}
	}
}
