package probe

import (
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/bwe/capacity"
)

const start = units.Instant(time.Hour)

func TestPaddingIsBudgetedButNoQuestionWaitsForEver(t *testing.T) {
	var s schedule
	s.spend(start, firstBudget/2)
	if !s.affords(start, units.Mbps) {
		t.Error("a newcomer cannot finish its first search")
	}
	s.spend(start, firstBudget)
	if s.affords(start.Add(longestWait/2), units.Mbps) {
		t.Error("a search begins though the budget is spent")
	}
	if !s.affords(start.Add(longestWait+time.Second), units.Mbps) {
		t.Error("a debt keeps the link from being asked at all")
	}
}

func TestAnEdgeThatIsMissedByFarIsLeftAloneForLonger(t *testing.T) {
	near, far := capacity.Edge{From: 700 * units.Kbps}, capacity.Edge{From: 4 * units.Mbps}
	thin := &capacity.Estimate{High: 400 * units.Kbps}
	var s schedule
	for _, rest := range []time.Duration{time.Second, 4 * time.Second, 16 * time.Second, 16 * time.Second} {
		s.settled(start, thin, true)
		if got := s.worthAsking(start.Add(rest-1), Question{Edge: far, Nearest: near}); got != near {
			t.Errorf("within a rest of %v it asks %v, want only the near edge", rest, got)
		}
		if got := s.worthAsking(start.Add(rest), Question{Edge: far, Nearest: near}); got != far {
			t.Errorf("after a rest of %v it asks %v, want the far edge", rest, got)
		}
	}
}
