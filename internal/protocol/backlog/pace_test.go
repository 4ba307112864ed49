package backlog

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/testkit"
)

// What waited while our own clock stood still comes in a rush, as a backlog does. To watch for longer each time would not show which it was.
func TestEachPauseOfOurOwnClockCostsNoMoreThanTheFirst(t *testing.T) {
	const proof, interval, pause = 200 * time.Millisecond, 40 * time.Millisecond, 480 * time.Millisecond
	c := Clock{Proof: Proof{Length: proof, Jittery: true}}
	var arrived, stamp time.Duration
	for n := range 8 {
		var withheld time.Duration
		for range 9 * time.Second / interval {
			arrived, stamp = arrived+interval, stamp+interval
			if c.Observe(arrived, stamp); !c.Steady() {
				withheld += interval
			}
		}
		if withheld > 3*proof {
			t.Errorf("after %d pauses, %v of video is withheld", n, withheld)
		}
		for range pause / interval {
			stamp += interval
			c.Observe(arrived, stamp)
		}
		if c.Steady() {
			t.Error("a rush went unnoticed")
		}
	}
}

func TestPausesOfOurOwnClockThatAreCloseTogetherCostNoMoreThanTheFirst(t *testing.T) {
	if testkit.KnownBug(t, `after [2-9] pauses, \S+ of video is withheld`) {
		return
	}
	const proof, interval, pause = 200 * time.Millisecond, 40 * time.Millisecond, 480 * time.Millisecond
	c := Clock{Proof: Proof{Length: proof, Jittery: true}}
	var arrived, stamp time.Duration
	film := func(d time.Duration) (withheld time.Duration) {
		for range d / interval {
			arrived, stamp = arrived+interval, stamp+interval
			if c.Observe(arrived, stamp); !c.Steady() {
				withheld += interval
			}
		}
		return withheld
	}
	film(9 * time.Second)
	for n := range 8 {
		for range pause / interval {
			stamp += interval
			c.Observe(arrived, stamp)
		}
		if withheld := film(3 * time.Second); withheld > 3*proof {
			t.Errorf("after %d pauses, %v of video is withheld", n+1, withheld)
		}
	}
}

// keepsPaceAfter returns how soon a source does that sends in bursts, at so many hundredths of real time, or a minute.
func keepsPaceAfter(burst, speed time.Duration) (arrived time.Duration) {
	c := Clock{Proof: Proof{Length: time.Second}}
	for stamp := time.Duration(0); !c.Steady() && arrived < time.Minute; stamp += time.Second / 30 {
		arrived = (stamp*100/speed + burst).Truncate(burst)
		c.Observe(arrived, stamp)
	}
	return arrived
}

func TestABacklogThatDrainsInBurstsDoesNotKeepPace(t *testing.T) {
	for _, burst := range []time.Duration{93 * time.Millisecond, 128 * time.Millisecond, 250 * time.Millisecond} {
		for _, speed := range []time.Duration{101, 102, 105, 120, 200} {
			if after := keepsPaceAfter(burst, speed); after < time.Minute {
				t.Errorf("in bursts of %v at %d%% of real time, it keeps pace after %v", burst, speed, after)
			}
		}
	}
}

// ffmpeg sends so beside sound of 8 kHz, whose packets last 128 ms.
func TestASourceThatSendsInBurstsSoonKeepsPace(t *testing.T) {
	if testkit.KnownBug(t, `(?s)93ms, it does only after [34]\..*128ms, it does only after [3-5]\.`) {
		return
	}
	for _, tc := range []struct{ burst, limit time.Duration }{{93, 3000}, {128, 3000}, {250, 6000}} {
		if after := keepsPaceAfter(tc.burst*time.Millisecond, 100); after > tc.limit*time.Millisecond {
			t.Errorf("in bursts of %v, it does only after %v", tc.burst*time.Millisecond, after)
		}
	}
}

func TestBurstsThatJitterKeepPaceUnlessTheyDrainABacklog(t *testing.T) {
	const step, jitter = time.Second / 30, 25 * time.Millisecond
	for seed := range uint64(40) {
		for speed, want := range map[time.Duration]bool{100: true, 102: false} {
			c, luck := Clock{Proof: Proof{Length: time.Second}}, rand.New(rand.NewPCG(seed, 0))
			burst := time.Duration(110+3*seed) * time.Millisecond
			var stamp time.Duration
			for sent := burst; sent < 12*time.Second && !c.Steady(); sent += burst {
				for arrived := sent + time.Duration(luck.Int64N(int64(jitter))); stamp*100/speed < sent; stamp += step {
					c.Observe(arrived, stamp)
				}
			}
			if c.Steady() != want {
				t.Errorf("in bursts of %v at %d%% of real time, it keeps pace: %v", burst, speed, !want)
			}
		}
	}
}

// Its quickest pictures touch a floor so seldom that each was given up before it was proved.
func TestASourceWithMuchJitterKeepsPaceUnlessItDrainsABacklog(t *testing.T) {
	for seed := range uint64(50) {
		for speed, want := range map[time.Duration]bool{1000: true, 1006: false} {
			if jitter := time.Duration(150+seed) * time.Millisecond; keepsPaceWithJitter(seed, jitter, speed) != want {
				t.Errorf("with %v of jitter at %d‰ of real time, it keeps pace: %v", jitter, speed, !want)
			}
		}
	}
}

func TestASourceWithAThirdOfASecondOfJitterKeepsPace(t *testing.T) {
	if testkit.KnownBug(t, `it does not within a minute`) {
		return
	}
	for seed := range uint64(10) {
		if !keepsPaceWithJitter(seed, time.Second/3, 1000) {
			t.Fatal("it does not within a minute")
		}
	}
}

// keepsPaceWithJitter reports whether a source does within a minute, at so many thousandths of real time.
func keepsPaceWithJitter(seed uint64, jitter, speed time.Duration) bool {
	c, luck := Clock{Proof: Proof{Length: time.Second}}, rand.New(rand.NewPCG(seed, 0))
	var arrived time.Duration
	for stamp := time.Duration(0); stamp < time.Minute && !c.Steady(); stamp += time.Second / 30 {
		arrived = max(arrived, stamp*1000/speed+time.Duration(luck.Int64N(int64(jitter))))
		c.Observe(arrived, stamp)
	}
	return c.Steady()
}
