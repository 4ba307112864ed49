package feed

import (
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/units"
)

func TestAnEvenPaceKeepsItsRateThoughEveryWakeIsLate(t *testing.T) {
	const rate, size, late = 4200 * units.Kbps, 1250, time.Millisecond
	start := units.Instant(time.Hour)
	p, now, sent := pacer{even: true}, start, units.Bytes(0)
	for ; now < start.Add(time.Second); sent += size {
		if due := p.due(now, size, true); due > now {
			now = due.Add(late)
		}
		p.sent(now, size, rate)
	}
	if got := sent.Over(now.Sub(start)); got < rate.Times(0.99) || got > rate.Times(1.01) {
		t.Errorf("sent at %v, want %v", got, rate)
	}
}
