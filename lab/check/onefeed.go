package check

import (
	"cmp"
	"slices"
	"time"

	"github.com/steadycast/steadycast/lab/record"
)

// wakingWrite is how soon after a pause a relay's one unchecked write must leave.
const wakingWrite = 10 * time.Millisecond

// judgeDeliveredFeed holds that no frame comes from a relay that was left.
// Going back to one is a failover of its own: on a new session.
func (v *viewer) judgeDeliveredFeed() {
	tally := v.cases(OneFeed)
	left := map[source]bool{}
	for i := 1; i < len(v.runs); i++ {
		before, after := &v.runs[i-1], &v.runs[i]
		if before.source.relay == after.source.relay {
			continue
		}
		tally.checked++
		if left[after.source] {
			tally.fail(after.first.delivered, "was handed a frame from relay %d after one from its successor, relay %d",
				after.source.relay, before.source.relay)
			continue
		}
		left[before.source] = true
	}
}

// judgeSentFeed holds that on the wire each relay stops before the next starts.
func (v *viewer) judgeSentFeed(faults *faults) {
	tally, stints := v.cases(OneFeed), v.wire.stints
	seen := map[source]bool{}
	var current stint
	for i, s := range stints {
		switch {
		case i == 0:
		case s.relay == current.relay:
			s.last = max(s.last, current.last)
		case !seen[s.source]:
			tally.checked++
			if current.last > s.first {
				tally.fail(s.first, "was sent to by relay %d until %s after relay %d had begun", current.relay, brief(current.last-s.first), s.relay)
			}
		default:
			tally.checked++
			if s.last-s.first > oneWrite || s.first-faults.woke(s.relay, s.first, record.Pause, record.Stall) > wakingWrite {
				tally.fail(s.first, "was sent to by relay %d for %s, after relay %d had taken over", s.relay, brief(s.last-s.first), current.relay)
			}
			continue
		}
		seen[s.source], current = true, s
	}
}

// sortStints puts stints that were recorded on different threads into one order.
func (w *wire) sortStints() {
	slices.SortFunc(w.stints, func(a, b stint) int {
		return cmp.Or(cmp.Compare(a.first, b.first), cmp.Compare(a.relay, b.relay), cmp.Compare(a.session, b.session))
	})
}
