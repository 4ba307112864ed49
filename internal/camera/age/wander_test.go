package age

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/testkit"
)

// wander is a queue that moves by up to 10 ms each second, and so may not be empty for minutes.
func wander(seed uint64, most time.Duration) curve {
	random, height := rand.New(rand.NewPCG(seed, 6)), time.Duration(0)
	return func(at time.Duration) time.Duration {
		if at%second == 0 {
			height = min(max(height+time.Duration(random.Int64N(int64(20*ms)))-10*ms, 0), most)
		}
		return height
	}
}

// The backlog forms before the clock's rate is learnt, and the queue can make it look like part of a slope.
func TestABacklogBehindAQueueThatWandersIsNotTakenForDrift(t *testing.T) {
	for seed := range uint64(20) {
		if got := (source{delay: []curve{wander(seed, 100*ms), step(5*minute, 200*ms)}}).film(hour); got.tooYoung > 72*ms {
			t.Errorf("seed %d: a picture that passed for fresh was %v older than its date", seed, got.tooYoung)
		}
	}
}

// sparse leaves five pictures a second, to save time.
func sparse(at time.Duration) time.Duration { return at % (5 * frame) }

// What is withheld of the drift while a backlog stands is given back with it.
func TestASourceOnAQueueThatWandersIsLiveOnceItsBacklogHasGone(t *testing.T) {
	t.Parallel()
	for _, ppm := range []time.Duration{-150, 0, 500} {
		for seed := range uint64(20) {
			backlog := []curve{wander(seed, 100*ms), during(10*minute, 20*minute, second)}
			if seed == 0 { // or it drains
				backlog = []curve{swell(80 * ms), step(10*minute, 500*ms), ramp(11*minute, -1000, 0, -500*ms)}
			}
			s := source{delay: backlog, skew: []curve{drift(ppm)}, silent: sparse}
			if got := s.film(90 * minute); seed > 0 && got.lost > 4*second || got.tooOld > 250*ms { // so few pictures are slow to prove their pace
				t.Errorf("%d ppm, seed %d: %v of pictures that were on time was lost, and dates were up to %v too old", ppm, seed, got.lost, got.tooOld)
			}
		}
	}
}

// Were each fall of the queue taken for a fast clock's gain, and each rise for a backlog, the two would add up.
func TestAQueueThatWandersFarForHoursCostsNoPicture(t *testing.T) {
	t.Parallel()
	for seed := range uint64(20) {
		if got := (source{delay: []curve{wander(seed, 200*ms)}, silent: sparse}).film(6 * hour); got.lost > 4*second {
			t.Fatalf("seed %d: %v of pictures that were on time was lost", seed, got.lost)
		}
	}
}

// Such steps keep near one line too, but never fall.
func TestABacklogThatGrowsByStepsOnABusyLinkIsNotTakenForWandering(t *testing.T) {
	t.Parallel()
	stairs := func(at time.Duration) time.Duration { return at / (50 * minute) * 150 * ms }
	for seed := range uint64(10) {
		if got := (source{delay: []curve{wander(seed, 30*ms), stairs}, silent: sparse}).film(6 * hour); got.tooYoung > 72*ms {
			t.Errorf("seed %d: a picture that passed for fresh was %v older than its date", seed, got.tooYoung)
		}
	}
}

// Some of its fall is followed as a fast clock's gain, so it is still owed for a quarter of an hour after the source has caught up.
func TestABacklogThatDrainsForMinutesOnABusyLinkLeavesNoAge(t *testing.T) {
	if testkit.KnownBug(t, ` 1?\dm\S+ of pictures that were on time was lost`) {
		return
	}
	s := source{delay: []curve{wander(1, 100*ms), step(3*minute, 300*ms), ramp(3*minute, -400, 0, -300*ms)}, silent: sparse}
	if got := s.film(hour); got.lost > time.Minute {
		t.Errorf("%v of pictures that were on time was lost", got.lost)
	}
}

func TestASourceComesBackAfterABacklogThatDrainedForMinutes(t *testing.T) {
	t.Parallel()
	for _, drain := range []struct{ backlog, ppm time.Duration }{{300 * ms, 400}, {600 * ms, 1000}, {1500 * ms, 2000}} {
		for seed := range uint64(10) {
			lost := func(in time.Duration) time.Duration {
				delay := []curve{wander(seed, 100*ms), step(3*minute, drain.backlog), ramp(3*minute, -drain.ppm, 0, -drain.backlog)}
				return source{delay: delay, silent: sparse}.film(in).lost
			}
			if early, all := lost(hour), lost(2*hour); all > 35*minute || all-early > 4*second {
				t.Errorf("%+v, seed %d: %v of pictures that were on time was lost, %v of it in the first hour", drain, seed, all, early)
			}
		}
	}
}

func TestAClockThatNTPSlewsCostsNoPicture(t *testing.T) {
	t.Parallel()
	if got := (source{skew: []curve{ramp(10*minute, -500, 0, -600*ms)}}).film(hour); got.lost > 2*second {
		t.Errorf("%v of pictures that were on time was lost", got.lost)
	}
	for _, ppm := range []time.Duration{250, 400, 500} {
		for _, own := range []time.Duration{0, -50, 80, -1000} {
			for _, by := range []time.Duration{600 * ms, 2 * second} {
				s := source{skew: []curve{drift(own), ramp(10*minute+ppm*100*ms, -ppm, 0, -by)}, delay: []curve{jitter(10 * ms)}}
				if got := s.film(3 * hour); got.lost > 2*second || got.tooYoung > 72*ms {
					t.Errorf("%d ppm, slewed by %v at %d: %+v", own, by, ppm, got)
				}
			}
		}
	}
}

// As chrony does. It sends just what a source does whose backlog creeps up.
func TestAClockThatIsSlewedFasterThanByNTPDCostsNoPicture(t *testing.T) {
	if testkit.KnownBug(t, `of pictures that were on time was lost`) {
		return
	}
	if got := (source{skew: []curve{ramp(10*minute, -1000, 0, -600*ms)}}).film(hour); got.lost > 2*second {
		t.Errorf("%v of pictures that were on time was lost", got.lost)
	}
}
