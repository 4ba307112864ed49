package backlog

import (
	"math/rand/v2"
	"testing"
	"time"
)

// steadyFor returns for how much of so long a source is steady, its least backlog then, and whether it is in the end.
// Each second it has a large picture, which is heard of two pictures after the early one.
func steadyFor(length, interval time.Duration, arrival func(n time.Duration) time.Duration) (steady, least time.Duration, still bool) {
	c, least := Clock{Proof: Proof{Length: time.Second}}, time.Hour
	for n := range length / interval {
		if n == 0 || n%(time.Second/interval) == 3 {
			c.Proof.Large++
		}
		if backlog := c.Observe(arrival(n), n*interval); c.Steady() {
			if steady += interval; n%(time.Second/interval) != 1 {
				least = min(least, backlog)
			}
		}
	}
	return steady, least, c.Steady()
}

// ffmpeg hands on the first 200 KiB of a picture in MPEG-TS at once, so the one before each such keyframe waits a frame less than the rest.
func TestOnePictureASecondThatComesAFrameEarlyDoesNotHoldUpTheProof(t *testing.T) {
	const interval = 40 * time.Millisecond
	steady, least, still := steadyFor(5*time.Second, interval, func(n time.Duration) time.Duration {
		if n%25 == 1 {
			n--
		}
		return (n + 2) * interval
	})
	if steady < 3*time.Second || !still {
		t.Errorf("it is steady for %v of 5 s, and in the end: %v", steady, still)
	}
	if least < interval {
		t.Errorf("the others are only %v behind the earliest", least)
	}
}

// At 30 frames a second, jitter brings some of the rest within Noise of the early ones.
func TestAnEarlyPictureThatWasNotKnownForOneIsSoonForgotten(t *testing.T) {
	const interval = time.Second / 30
	steady, _, _ := steadyFor(10*time.Second, interval, func(n time.Duration) time.Duration {
		if n%30 == 1 || n == 10 {
			return (n + 1) * interval
		}
		return (n+2)*interval - n%3*2*time.Millisecond
	})
	if steady < 5*time.Second {
		t.Errorf("it is steady for %v of 10 s", steady)
	}
}

func TestEarlyPicturesHideNoBacklogThatDrains(t *testing.T) {
	const interval = 40 * time.Millisecond
	for _, ppm := range []time.Duration{4000, 20_000, 100_000} {
		if steady, _, _ := steadyFor(time.Minute, interval, func(n time.Duration) time.Duration {
			arrived := time.Minute + n*interval - n*interval*ppm/1e6
			if n%25 == 1 {
				arrived -= interval * (1e6 - ppm) / 1e6
			}
			return arrived
		}); steady > 0 {
			t.Errorf("one that drains by %d ppm is steady for %v", ppm, steady)
		}
	}
}

// A host that is short of CPU decodes in fits, so that many pictures seem early.
func TestEarlyPicturesHideNoBacklogThatWanders(t *testing.T) {
	const interval = 100 * time.Millisecond
	for seed := range uint64(100) {
		random, arrived := rand.New(rand.NewPCG(seed, 7)), time.Minute
		if steady, _, _ := steadyFor(40*time.Second, interval, func(time.Duration) time.Duration {
			arrived += time.Duration(random.ExpFloat64() * 0.9 * float64(interval))
			return arrived
		}); steady > 0 {
			t.Errorf("seed %d: it is steady for %v", seed, steady)
		}
	}
}
