package probe

import (
	"cmp"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/bwe/capacity"
)

const (
	// A search that settles nothing is followed by a rest, which doubles between these.
	firstRest, longestRest = 250 * time.Millisecond, 8 * time.Second
	// An edge that was missed by far is left alone for a time that grows fourfold between these.
	firstFarRest, longestFarRest = time.Second, 16 * time.Second

	// Padding may be budgetShare of the video, or of leastVideo if that is more.
	budgetShare, leastVideo = 0.03, 600 * units.Kbps
	// A newcomer has enough for a whole search, and nobody saves up or owes more than these.
	firstBudget, mostSaved, mostOwed units.Bytes = 1_500_000, 200_000, 1_000_000
	// longestWait leaves time to be on the right layer 30 s after a change, whatever that costs.
	longestWait = 12 * time.Second
	// A newcomer is owed its layer in 30 s. For newFor it waits no longer than shortWait after a narrow miss.
	newFor, shortWait = 25 * time.Second, 4 * time.Second
)

// schedule spaces out searches that are dear or in vain. On a cellular link every answer
// is soon out of date and every byte is paid for, and on a thin one each may cost a packet.
type schedule struct {
	next units.Instant
	rest time.Duration

	far      units.Bitrate // edges above it are out of reach
	farUntil units.Instant
	farRest  time.Duration

	used          units.Bytes // of firstBudget, less what has been earned
	earned, spent units.Instant
	began         units.Instant // to spend
}

// worthAsking returns the edge of a question that is not out of reach, if it has one.
func (s *schedule) worthAsking(now units.Instant, q Question) capacity.Edge {
	switch {
	case s.far == 0 || now >= s.farUntil || q.Edge.From <= s.far:
		return q.Edge
	case q.Nearest.From <= s.far:
		return q.Nearest
	}
	return capacity.Edge{}
}

// settled ends a search that has its answer, which may be no by far.
func (s *schedule) settled(now units.Instant, e *capacity.Estimate, byFar bool) {
	if s.rest = 0; byFar {
		s.farRest = min(max(4*s.farRest, firstFarRest), longestFarRest)
		s.far, s.farUntil = 2*e.High, now.Add(s.farRest)
	} else if e.Low > s.far/2 {
		s.far, s.farRest = 0, 0
	}
}

// unsettled takes a cluster that could be no larger and yet gave no answer. It reports
// whether the rest is so long that the search must start small again.
func (s *schedule) unsettled(now units.Instant) bool {
	s.next, s.rest = now.Add(s.rest), min(max(2*s.rest, firstRest), longestRest)
	return s.rest > 2*firstRest
}

func (s *schedule) spend(now units.Instant, padding units.Bytes) {
	s.used, s.spent, s.began = min(s.used+padding, firstBudget+mostOwed), now, cmp.Or(s.began, now)
}

// owesNewcomer reports whether a narrow miss is to be asked about again, whatever the budget. That may
// have gone on an edge that was too high: a layer's first seconds make it seem a few percent faster than it is.
func (s *schedule) owesNewcomer(now units.Instant) bool {
	return now.Sub(s.began) < newFor && now.Sub(s.spent) > shortWait
}

// affords reports whether the budget lets a search begin, beside so much video.
func (s *schedule) affords(now units.Instant, video units.Bitrate) bool {
	if floor := firstBudget - mostSaved; s.used > floor {
		s.used = max(floor, s.used-max(video, leastVideo).Times(budgetShare).In(now.Sub(s.earned)))
	}
	s.earned = now
	return s.used < firstBudget || now.Sub(s.spent) > longestWait
}
