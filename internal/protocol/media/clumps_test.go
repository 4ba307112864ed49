package media

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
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

func TestClumpsWhoseFramesAreSomeMillisecondsApartHaveTheirTrueRate(t *testing.T) {
	const interval, size = time.Second / 30, 4000
	for _, frames := range []int{3, 4, 6} {
		for _, gap := range []time.Duration{3 * time.Millisecond, 5 * time.Millisecond, 8 * time.Millisecond, 11 * time.Millisecond, 15 * time.Millisecond, 20 * time.Millisecond} {
			for seed := range uint64(20) {
				random := rand.New(rand.NewPCG(seed, 0))
				var m Meter
				for i := range 600 {
					at := time.Second + time.Duration(i-i%frames)*interval + time.Duration(i%frames)*gap + time.Duration(random.Int64N(int64(gap/3)))
					now := units.Instant(0).Add(at)
					m.Add(now, Timestamp(0).Add(at), size, i%100 == 0)
					if rung, want := m.Rung(now), units.Bytes(size).Over(interval); i >= 120 && (rung.Rate < want.Times(0.9) || rung.Rate > want.Times(1.1)) {
						t.Fatalf("%d frames %v apart, with seed %d, frame %d: the rate is %v, not %v", frames, gap, seed, i, rung.Rate, want)
					}
				}
			}
		}
	}
}

func TestClumpsWhoseFramesAreFurtherApartHaveTheirTrueRate(t *testing.T) {
	const interval, gap, size = time.Second / 30, 11 * time.Millisecond, 4000
	var m Meter
	var now units.Instant
	for i := range 600 {
		at := time.Second + time.Duration(i-i%4)*interval + time.Duration(i%4)*gap
		now = units.Instant(0).Add(at)
		m.Add(now, Timestamp(0).Add(at), size, i%100 == 0)
	}
	if got, want := m.Rung(now).Rate, units.Bytes(size).Over(interval); got > want.Times(1.1) {
		t.Errorf("the rate is %v, not %v", got, want)
	}
}

func TestAFastCameraThatLosesFramesIsNotTakenForClumps(t *testing.T) {
	const interval, size = time.Second / 120, 4000
	for seed := range uint64(50) {
		random := rand.New(rand.NewPCG(seed, 0))
		var m Meter
		for i := 0; i < 7200; i++ {
			if random.IntN(10) == 0 {
				i += 2 + random.IntN(10)
			}
			at := time.Second + time.Duration(i)*interval
			now := units.Instant(0).Add(at)
			m.Add(now, Timestamp(0).Add(at), size, false)
			if m.clump.seen == habit {
				t.Fatalf("with seed %d, it is at frame %d", seed, i)
			}
		}
	}
}

func TestAFastCameraThatWasTakenForClumpsSoonHasItsTrueRate(t *testing.T) {
	const interval, size = time.Second / 120, 4000
	var m Meter
	var now units.Instant
	for i := range 1440 {
		if at := time.Second + time.Duration(i)*interval; i >= 1200 || i%12 < 3 {
			now = units.Instant(0).Add(at)
			m.Add(now, Timestamp(0).Add(at), size, false)
		}
	}
	if rung, want := m.Rung(now), units.Bytes(size).Over(interval); rung.Rate < want.Times(0.95) || rung.Rate > want.Times(1.05) {
		t.Errorf("the rate is %v, not %v", rung.Rate, want)
	}
}
