package drill

import (
	"fmt"
	"time"

	"github.com/steadycast/steadycast/lab/link"
)

// A late packet looks to a relay like jitter, and to the checker like a slow
// system. These are the most that a run may have and still be about the system:
// under the estimator's threshold nearly always, and never half a freeze.
const (
	usualShare    = 0.999
	usualLateness = 10 * time.Millisecond
	worstLateness = 100 * time.Millisecond
)

// Timing is how well the machine kept up with a run.
type Timing struct{ packets link.Timing }

// Trusted reports whether the run's timings count.
func (t Timing) Trusted() bool {
	return t.packets.Within(usualShare) <= usualLateness && t.packets.Within(1) <= worstLateness
}

func (t Timing) String() string {
	worst := fmt.Sprintf("all within %v", t.packets.Within(1))
	if t.packets.Within(1) > worstLateness {
		worst = fmt.Sprintf("some over %v late", worstLateness)
	}
	figures := fmt.Sprintf("%g%% of packets left the links within %v of their time, and %s", 100*usualShare, t.packets.Within(usualShare), worst)
	if t.Trusted() {
		return "The machine kept up: " + figures + "."
	}
	return "The machine was TOO BUSY for these timings to count: " + figures + ". Use a quieter machine, or fewer viewers on each."
}
