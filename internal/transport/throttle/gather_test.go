package throttle

import (
	"testing"
	"time"
)

func TestALoopThatIsNearlyFullLetsMoreGatherUntilItHasRoom(t *testing.T) {
	const reportsASecond = 10
	var g Gather
	for _, step := range []struct {
		rule  string
		share float64
		want  time.Duration // after a second
	}{
		{"one with time to spare adds no delay", 0.28, 0},
		{"one that takes newcomers adds only a busy one's", 0.72, busyGather - LeastGather},
		{"a full one adds no more than the most", 1, mostPatience},
		{"and a busy one's once it has room", 0.6, busyGather - LeastGather},
		{"what that saves does not end it", 0.2, busyGather - LeastGather},
		{"nor does a second's lull", 0.05, busyGather - LeastGather},
		{"but a longer one does", 0.05, 0},
	} {
		for range reportsASecond {
			g.Worked(step.share)
		}
		if longer := g.For() - LeastGather; longer != step.want {
			t.Errorf("%s: it waits %v longer", step.rule, longer)
		}
	}
}

func TestABusyLoopAmongSeveralWaitsLessUnlessItIsNearlyFull(t *testing.T) {
	for share, want := range map[float64]time.Duration{0.1: LeastGather, 0.6: sharedGather, 1: LeastGather + mostPatience} {
		g := Gather{Several: true}
		for range 5 * busyReports {
			g.Worked(share)
		}
		if got := g.For(); got != want {
			t.Errorf("at %v of its time it waits %v, not %v", share, got, want)
		}
	}
}
