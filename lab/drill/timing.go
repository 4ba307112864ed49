package drill

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/steadycast/steadycast/internal/transport"
	"github.com/steadycast/steadycast/lab/check"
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
// looking at seems to. Neither may come to half a freeze either, and a browser
// must nearly always wait less than a frame's time.
const (
	usualWindows = 0.99
	usualWait    = 33 * time.Millisecond
)

// Timing is how well the machine kept up with a run.
type Timing struct {
	packets  link.Timing
	stalls   []check.Span
	browsers *strain // the worst of any; nil if there were none
}

// strain is what a busy machine did to a browser.
type strain struct {
	usualWait, worstWait time.Duration // of a thread for a core, in 200 ms
	blind                time.Duration // the longest between two looks at its screen
}

func (s *strain) note(waits []time.Duration) {
	if slices.Sort(waits); len(waits) > 0 {
		s.usualWait, s.worstWait = waits[int(usualWindows*float64(len(waits)))], waits[len(waits)-1]
	}
}

func (s *strain) bearable() bool {
	return s == nil || s.usualWait <= usualWait && max(s.worstWait, s.blind) <= worstLateness
}

func (d *drill) timing() Timing {
	t := Timing{packets: d.network.Timing()}
	start := transport.Now().Add(-d.now())
	for _, s := range d.network.Stalls() {
		t.stalls = append(t.stalls, check.Span{From: s.From.Sub(start), To: s.To.Sub(start)})
	}
	for _, i := range d.inspectors {
		a, b := cmp.Or(t.browsers, &i.strain), i.strain
		t.browsers = &strain{max(a.usualWait, b.usualWait), max(a.worstWait, b.worstWait), max(a.blind, b.blind)}
	}
	return t
}

// Trusted reports whether the run's timings count.
func (t Timing) Trusted() bool {
	return t.packets.Within(usualShare) <= usualLateness && t.packets.Within(1) <= worstLateness && t.browsers.bearable()
}

func (t Timing) String() string {
	worst := fmt.Sprintf("all within %v", t.packets.Within(1))
	if t.packets.Within(1) > worstLateness {
		worst = fmt.Sprintf("some over %v late", worstLateness)
	}
	figures := fmt.Sprintf("%g%% of packets left the links within %v of their time, and %s", 100*usualShare, t.packets.Within(usualShare), worst)
	if b := t.browsers; b != nil {
		figures += fmt.Sprintf("; in 200 ms a browser waited for a core for at most %dms, and %g%% of the time for %dms; no screen went unwatched for over %dms",
			b.worstWait.Milliseconds(), 100*usualWindows, b.usualWait.Milliseconds(), b.blind.Milliseconds())
	}
	if t.Trusted() {
		return "The machine kept up: " + figures + "."
	}
	return "The machine was TOO BUSY for these timings to count: " + figures + ". Use a quieter machine, or fewer viewers on each."
}
