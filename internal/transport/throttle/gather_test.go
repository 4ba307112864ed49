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
		{"one that takes newcomers adds no delay", 0.72, 0},
		{"a full one adds no more than the most", 1, mostPatience},
		{"and none once it has room", 0.6, 0},
	} {
		for range reportsASecond {
			g.Worked(step.share)
		}
		if longer := g.For() - LeastGather; longer != step.want {
			t.Errorf("%s: it waits %v longer", step.rule, longer)
		}
	}
}
