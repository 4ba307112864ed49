package drill

import (
	"cmp"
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

// A browser that is kept from a core draws late, and one that we are kept from
// looking at seems to. Either is an error in a frame's age, so it gets less room.
const worstStrain = 50 * time.Millisecond

// Timing is how well the machine kept up with a run.
type Timing struct {
	packets  link.Timing
	browsers *strain // the worst of any; nil if there were none
}

// strain is what a busy machine did to a browser.
type strain struct {
	starved time.Duration // the longest that one of its threads waited for a core
	blind   time.Duration // the longest between two looks at its screen
}

func (d *drill) timing() Timing {
	t := Timing{packets: d.network.Timing()}
	for _, i := range d.inspectors {
		worst := cmp.Or(t.browsers, &i.strain)
		t.browsers = &strain{max(worst.starved, i.strain.starved), max(worst.blind, i.strain.blind)}
	}
	return t
}

// Trusted reports whether the run's timings count.
func (t Timing) Trusted() bool {
	return t.packets.Within(usualShare) <= usualLateness && t.packets.Within(1) <= worstLateness &&
		(t.browsers == nil || max(t.browsers.starved, t.browsers.blind) <= worstStrain)
}

func (t Timing) String() string {
	worst := fmt.Sprintf("all within %v", t.packets.Within(1))
	if t.packets.Within(1) > worstLateness {
		worst = fmt.Sprintf("some over %v late", worstLateness)
	}
	figures := fmt.Sprintf("%g%% of packets left the links within %v of their time, and %s", 100*usualShare, t.packets.Within(usualShare), worst)
	if b := t.browsers; b != nil {
		figures += fmt.Sprintf("; a browser waited up to %v for a core, and its screen went unwatched for up to %v",
			b.starved.Round(time.Millisecond), b.blind.Round(time.Millisecond))
	}
	if t.Trusted() {
		return "The machine kept up: " + figures + "."
	}
	return "The machine was TOO BUSY for these timings to count: " + figures + ". Use a quieter machine, or fewer viewers on each."
}
