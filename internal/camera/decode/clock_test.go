package decode

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/camera/container"
)

func TestOnlyWhatIsReadJustAfterAStallMayHaveWaitedThroughIt(t *testing.T) {
	var s Stalls
	woke := time.Now()
	s.Until(woke.Add(-3 * time.Second))
	for at := time.Duration(0); at < time.Second; at += Pulse {
		if got := s.Waited(woke.Add(at)); at <= drainsWithin && got != 3*time.Second+at || at > drainsWithin && got != 0 {
			t.Fatalf("%v after it, got %v", at, got)
		}
	}
}

func TestOnlyAUsualRateIsTakenForACameras(t *testing.T) {
	for seed := range uint64(20) {
		for rate, want := range map[float64]float64{30: 30, 29.97: 30, 25: 25, 24: 24, 15: 15, 10: 10, 13.3: 0, 29.5: 0, 14.8: 0} {
			if got, ok := usualRate(arrivals(rate, 20*time.Millisecond, rand.New(rand.NewPCG(seed, 0)))); ok != (want > 0) || ok && got != want {
				t.Errorf("seed %d: %v a second is taken for %v (%v)", seed, rate, got, ok)
			}
		}
	}
}

// The link's delay wanders by 150 ms for 8 s, and is then calm.
func TestARateThatARoughLinkHidIsFoundOnceItIsCalm(t *testing.T) {
	for rate, want := range map[float64]bool{30: true, 15: true, AssumedRate: false, 13.3: false} {
		var r recount
		var found time.Duration
		for n := 0.0; n < 30*rate && found == 0; n++ {
			at := n / rate
			at += 0.075 * (1 - math.Cos(min(at, 8)*math.Pi/2))
			if r.found(time.Unix(1, int64(at*1e9))) {
				found = time.Duration(at * 1e9)
			}
		}
		if (found > 0) != want || want && found < 18*time.Second {
			t.Errorf("%v a second is found after %v", rate, found)
		}
	}
}

// arrivals returns 4 s of pictures, each late by up to jitter.
func arrivals(rate float64, jitter time.Duration, luck *rand.Rand) (pictures []Picture) {
	for n := 0.0; n < 4*rate; n++ {
		late := time.Duration(luck.Float64() * luck.Float64() * float64(jitter))
		pictures = append(pictures, Picture{Arrived: time.Unix(0, int64(n/rate*1e9)).Add(late)})
	}
	return pictures
}

func TestADecoderThatStartsLateSettlesByWhenItsUnitsCame(t *testing.T) {
	var s Settling
	settled, zero := false, time.Unix(1, 0)
	for at := time.Duration(0); at < time.Second && !settled; at += frameTime {
		p := Picture{Stamp: at, Arrived: zero.Add(time.Second)}
		p.Unit.Format, p.Unit.Arrived = new(container.Format), zero.Add(at)
		settled = testkit.Must(s.Add(p))
	}
	if !settled {
		t.Error("its recording would wait for more pictures")
	}
}
