package drill

import (
	"slices"
	"testing"
	"time"

	"github.com/steadycast/steadycast/lab/check"
	"github.com/steadycast/steadycast/lab/record"
)

// excuses reports whether the machine's stalls account for a promise's violations. A stall excuses only its own
// length, where it happened: on top of a failover for a viewer who fled from a fault, and of the longest gap that is no freeze for others.
func (t Timing) excuses(tally check.Tally, seen *witness) bool {
	const failover, freeze, aftermath = 3 * time.Second, 200 * time.Millisecond, time.Second
	stalledIn := func(from, to time.Duration) (total time.Duration) {
		for _, s := range t.stalls {
			total += max(0, min(to, s.To)-max(from, s.From))
		}
		return total
	}
	allowed := func(before, after record.Delivery) time.Duration {
		fled := before.Relay != after.Relay && slices.ContainsFunc(seen.faults, func(f record.Fault) bool {
			return before.At-failover < f.At && f.At < after.At
		})
		if fled || !slices.ContainsFunc(tally.When, func(s check.Span) bool { return s.From <= before.At && before.At < s.To }) {
			return failover // which the checker has judged, like any gap that it did not complain of
		}
		return freeze
	}
	last := map[int]record.Delivery{}
	for _, d := range seen.deliveries {
		if before, ok := last[d.Viewer]; ok && d.At-before.At > allowed(before, d)+stalledIn(before.At, d.At) {
			return false
		}
		last[d.Viewer] = d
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
		relay    int           // that ends it
		want     bool
	}{
		{"a freeze as long as it", 1, 10 * s, 10*s + 6*s/10, 0, true},
		{"a bystander's freeze that outlasts it", 1, 10 * s, 11 * s, 0, false},
		{"a failover that is longer by it", 1, 10 * s, 13*s + 4*s/10, 1, true},
		{"a freeze at another time", 1, 20 * s, 20*s + s/10, 0, false},
		{"a freeze that outlasts it and a failover", 1, 10 * s, 14 * s, 1, false},
		{"a promise that was never put to the test", 0, 10 * s, 10*s + 6*s/10, 0, false},
	} {
		tally := check.Tally{Checked: tc.checked, Violations: 1, When: check.Times{{From: tc.from, To: tc.from + s/10}}}
		seen := &witness{faults: []record.Fault{{At: 10 * s}}, deliveries: []record.Delivery{{At: tc.from}, {At: tc.to, Relay: tc.relay}}}
		if got := timing.excuses(tally, seen); got != tc.want {
			t.Errorf("%s: excused = %v", tc.rule, got)
		}
	}
}
