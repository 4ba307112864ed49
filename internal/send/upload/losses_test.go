package upload

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/bwe/path"
)

func TestOverflowIsToldFromChance(t *testing.T) {
	const every, size = 2 * time.Millisecond, 1250 // 5 Mbps
	random := rand.New(rand.NewPCG(1, 1))
	bursts := func(rate, length float64) func(int) bool {
		lost := false
		return func(int) bool {
			if lost {
				lost = random.Float64() > 1/length
			} else {
				lost = random.Float64() < rate/length
			}
			return lost
		}
	}
	for _, tc := range []struct {
		rule   string
		lost   func(n int) bool
		limit  units.Bitrate // zero if it is no overflow
		chance float64
	}{
		{"lone losses are chance", bursts(0.02, 1), 0, 0.02},
		{"so are fades, however long", bursts(0.02, 4), 0, 0.02},
		{"an outage is neither", func(n int) bool { return n > 29_000 && n < 29_500 }, 0, 0},
		{"a packet here and a packet there is a full link", func(n int) bool { return n > 29_500 && n%5 == 0 }, 4 * units.Mbps, 0},
	} {
		var l losses
		overflowed := 0
		for n := range 30_000 {
			l.add(&path.Sample{Sent: path.Sent{At: units.Instant(time.Hour + time.Duration(n)*every), Size: size}, Lost: tc.lost(n)}, 0)
			if l.overflowing {
				overflowed++
			}
		}
		limit, _ := l.limit()
		if limit < tc.limit.Times(0.98) || limit > tc.limit.Times(1.02) || tc.limit == 0 && overflowed > 300 {
			t.Errorf("%s: a limit of %v, and overflowing for %d packets", tc.rule, limit, overflowed)
		}
		if got := l.share(); got < tc.chance*0.7 || got > tc.chance*1.3+0.001 {
			t.Errorf("%s: chance is taken to lose %.4f", tc.rule, got)
		}
	}
}
