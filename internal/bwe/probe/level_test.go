package probe

import (
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/bwe/path"
)

func TestAQueueThatOverflowsNowAndThenIsNotLevel(t *testing.T) {
	const gap, oneWay = 25 * time.Millisecond, 20 * time.Millisecond
	for _, overflows := range []bool{false, true} {
		g := path.NewGauge()
		for i := 1; i < 1200; i++ {
			sent := time.Duration(i) * gap
			lost := overflows && i%80 < 10 && i%2 == 0 // a keyframe's worth, every 2 s
			now := units.Instant(sent + 2*oneWay)
			g.Take(now, now, []path.Sample{{Sent: path.Sent{At: units.Instant(sent), Size: 1000}, Arrived: sent + oneWay, Lost: lost}})
		}
		if level(&g) == overflows {
			t.Errorf("with %.1f%% lost lately and %.1f%% before, level is %v", 100*g.Loss.Recent(), 100*g.Loss.Seen(), level(&g))
		}
	}
}
