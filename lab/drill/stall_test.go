package drill

import (
	"slices"
	"testing"
	"time"

	"github.com/steadycast/steadycast/lab/check"
	"github.com/steadycast/steadycast/lab/record"
)

// excuses reports whether the machine's stalls account for a promise's violations. A stall pauses every
// relay, so it may cost its own length and a failover, and only where it happened.
func (t Timing) excuses(tally check.Tally, seen *witness) bool {
	const failover, aftermath = 3 * time.Second, time.Second
	stalledIn := func(from, to time.Duration) (total time.Duration) {
		for _, s := range t.stalls {
			total += max(0, min(to, s.To)-max(from, s.From))
		}
		return total
	}
	last := map[int]time.Duration{}
	for _, d := range seen.deliveries {
		if before, ok := last[d.Viewer]; ok && d.At-before > failover+stalledIn(before, d.At) {
			return false
		}
		last[d.Viewer] = d.At
	}
	// A late failover is dated by its fault, and a freeze by its last frame.
	return tally.Checked > 0 && !slices.ContainsFunc(tally.When, func(s check.Span) bool {
		return stalledIn(s.From-aftermath, s.From+failover) == 0 || stalledIn(s.To-aftermath, s.To+failover) == 0
	})
}

func TestAStallExcusesOnlyWhatItCanHaveCaused(t *testing.T) {
	const s = time.Second
	timing := Timing{stalls: []check.Span{{From: 10 * s, To: 10*s + s/2}}}
	for _, tc := range []struct {
		rule     string
		checked  int64
		from, to time.Duration // of a freeze
		want     bool
	}{
		{"a freeze across it", 1, 10 * s, 11 * s, true},
		{"a freeze at another time", 1, 20 * s, 21 * s, false},
		{"a freeze that outlasts it and a failover", 1, 10 * s, 14 * s, false},
		{"a promise that was never put to the test", 0, 10 * s, 11 * s, false},
	} {
		tally := check.Tally{Checked: tc.checked, Violations: 1, When: check.Times{{From: tc.from, To: tc.from + s/10}}}
		if got := timing.excuses(tally, &witness{deliveries: []record.Delivery{{At: tc.from}, {At: tc.to}}}); got != tc.want {
			t.Errorf("%s: excused = %v", tc.rule, got)
		}
	}
}
