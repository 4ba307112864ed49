package backlog

import (
	"math/rand/v2"
	"testing"
	"time"
)

// The rule itself is tested through its two users, in camera/age and ingest.
// Anybody who may publish chooses these timestamps, and when they come.
func TestNoTimestampsUpsetAClock(t *testing.T) {
	scales := []time.Duration{1, time.Millisecond, 40 * time.Millisecond, 2 * time.Second, 7 * time.Hour}
	for seed := range uint64(100) {
		random := rand.New(rand.NewPCG(seed, 1))
		draw := func() time.Duration { return time.Duration(random.Int64N(int64(scales[random.IntN(len(scales))]))) }
		c := Clock{Proof: Proof{Length: time.Second, Jittery: seed%2 == 0}}
		var arrived, stamp time.Duration
		for range 30 {
			gap, step := draw(), draw()*time.Duration(1-2*random.IntN(2))
			for range 1 << random.IntN(9) {
				arrived, stamp = arrived+gap, stamp+step
				if backlog := c.Observe(arrived, stamp); backlog < 0 || c.Standing() < 0 {
					t.Fatalf("seed %d: a backlog of %v", seed, backlog)
				}
			}
		}
	}
}

func TestAFloorOutlivesItsOldestTouches(t *testing.T) {
	var f floor
	f.observe(0, 0, 0, false)
	for range mostTouches {
		f.observe(0, Noise, 0, false)
	}
	if f.observe(0, 2*Noise, 0, false) != 0 || f.sinking() {
		t.Error("a floor with no touches proves something")
	}
}
