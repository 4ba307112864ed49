package check

import "time"

// Cause is a reason for which time is left out of good-picture time.
type Cause int

// The causes. Time that has several is put down to the first.
const (
	Outage      Cause = iota // infeasible: a link is down, or there is no route
	LowCapacity              // infeasible: the base layer does not fit
	LongDelay                // infeasible: a base keyframe cannot arrive in time
	AfterJoin
	AfterHop
	AfterOutage
	AfterFall
	// Causes is how many there are.
	Causes
)

var causeKeys = [Causes]string{"outage", "low_capacity", "long_delay", "after_join", "after_hop", "after_outage", "after_fall"}

// String returns the cause's key in report.json.
func (c Cause) String() string { return causeKeys[c] }

// leftOut returns how much of the viewer's time each cause took.
func (t *terms) leftOut() (lengths [Causes]time.Duration) {
	rest := t.watching
	for cause, times := range t.excused {
		lengths[cause], rest = rest.and(times).length(), rest.less(times)
	}
	return lengths
}
