package relay

import (
	"testing"

	"github.com/steadycast/steadycast/internal/protocol/session"
)

func TestARushDoesNotBringInMoreViewersThanOneCoreCarries(t *testing.T) {
	const carries = 540 // the most that docs/performance.md has measured
	b := newBench(1200)
	b.config.Cores = 1
	for range 40 {
		b.now = b.now.Add(100 * ms)
		b.hear(next, 0)
		b.hear(third, 0)
		// A newcomer is on the base layer, and costs a tenth of what it will.
		busy := float64(b.Load().Viewers) / carries / 10
		b.Worked(b.now, session.Work{Loop: busy, Cores: busy})
		for range 30 {
			b.offer(newcomer)
		}
	}
	if n := b.Load().Viewers; n > carries {
		t.Errorf("one core took %d viewers", n)
	}
}
