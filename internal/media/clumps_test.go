package media

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/units"
)

func TestFramesThatAreDatedInClumpsHaveTheirTrueRate(t *testing.T) {
	const interval, size = time.Second / 30, 4000
	for _, grain := range []time.Duration{interval, 3 * interval, 4 * interval, 90 * time.Millisecond, 100 * time.Millisecond, 250 * time.Millisecond} {
		for seed := range uint64(20) {
			random := rand.New(rand.NewPCG(seed, 0))
			var m Meter
			var last Timestamp
			phase := time.Second + time.Duration(random.Int64N(int64(time.Second)))
			for i := range 600 {
				at := phase + time.Duration(i)*interval
				stamp := Timestamp(0).Add(at.Truncate(grain))
				if stamp.Sub(last) <= 0 {
					stamp = last + Timestamp(1+random.IntN(20))
				}
				now := units.Instant(0).Add(at)
				m.Add(now, stamp, size, i%100 == 0)
				last = stamp
				if rung, want := m.Rung(now), units.Bytes(size).Over(interval); i >= 120 && (rung.Rate < want.Times(0.9) || rung.Rate > want.Times(1.1)) {
					t.Fatalf("dated to %v, with seed %d, frame %d: the rate is %v, not %v", grain, seed, i, rung.Rate, want)
				}
			}
		}
	}
}
