package link

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/steadycast/steadycast/internal/camera/transcode"
)

var seeds = flag.Int("seeds", 2, "how many seeds of faults")

// noHole is a frame of the slowest layer, and the picture by which two encoders' choices may differ, with a little to spare.
const noHole = 3*step + 20*time.Millisecond

func TestHelpersThatComeGoAndFailCostNoWrongPictureOrAgeAndNoLongWait(t *testing.T) {
	for seed := range uint64(*seeds) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) { mixFaults(t, rand.New(rand.NewPCG(seed, 57))) })
		})
	}
}

func mixFaults(t *testing.T, random *rand.Rand) {
	upTo := func(d time.Duration) time.Duration { return time.Duration(random.Int64N(int64(d))) }
	z := newZone(t, 1.5*random.Float64(), secret)
	helpers := make([]*helper, 3)
	start := func(n int) {
		helpers[n] = z.add(n, func(h *helper) { h.delay.Store(int64(upTo(10 * time.Millisecond))) }, secret)
	}
	for n := range helpers {
		start(n)
	}
	time.Sleep(3 * time.Second)
	var flights []*flight
	for n, group := range []int{30, 60, 120, 250} {
		flights = append(flights, z.fly(fmt.Sprint("drone-", n), group, random.IntN(2) == 0))
		time.Sleep(upTo(time.Second))
	}
	type fault struct {
		name string
		hole time.Duration
		do   func(n int)
	}
	faults := []fault{
		{"drains, and another is added", noHole, func(n int) {
			helpers[n].leaving.Store(true)
			time.Sleep(8 * time.Second)
			if jobs := helpers[n].jobs.Load(); jobs > 0 {
				t.Errorf("it still has %d jobs", jobs)
			}
			helpers[n].kill()
			start(n)
		}},
		{"is killed", time.Second, func(n int) { helpers[n].kill(); time.Sleep(upTo(8 * time.Second)); start(n) }},
	}
	for _, longest := range []time.Duration{500 * time.Millisecond, 8 * time.Second} {
		lasts := func(name string, set func(*helper, bool)) fault {
			return fault{name, time.Second, func(n int) { set(helpers[n], true); time.Sleep(upTo(longest)); set(helpers[n], false) }}
		}
		faults = append(faults,
			lasts("is cut off", func(h *helper, so bool) { h.cutOff.Store(so) }),
			lasts("has an ffmpeg that hangs", func(h *helper, so bool) { h.hung.Store(so) }),
			lasts("is paused", func(h *helper, so bool) { h.cutOff.Store(so); h.hung.Store(so) }))
	}
	random.Shuffle(len(faults), func(i, j int) { faults[i], faults[j] = faults[j], faults[i] })
	time.Sleep(10 * time.Second)
	for _, f := range flights {
		f.longestWait()
	}
	hurt := map[*flight][][2]time.Time{} // the failures that stopped its picture
	for _, fault := range faults {
		n := random.IntN(len(helpers))
		for i := 0; helpers[n].jobs.Load() == 0 && i < len(helpers); i++ {
			n = (n + 1) % len(helpers)
		}
		z.log.Info("a helper "+fault.name, "helper", n, "jobs", helpers[n].jobs.Load())
		began := time.Now()
		fault.do(n)
		lasted := [2]time.Time{began, time.Now()}
		flights[random.IntN(len(flights))].keyframes[random.IntN(top+1)].Add(1)
		time.Sleep(15*time.Second + upTo(time.Second))
		for _, f := range flights {
			if wait := f.longestWait(); wait > fault.hole {
				t.Errorf("as helper %d %s, a viewer of %s waits %v", n, fault.name, f.crew.Camera, wait)
			} else if wait > noHole {
				hurt[f] = append(hurt[f], lasted)
			}
		}
	}
	for _, f := range flights {
		f.wantOwnVerdicts()
		if numbers := f.passedOver(hurt[f]); numbers != nil {
			t.Errorf("no decoder judges %s's recorded pictures %v", f.crew.Camera, numbers)
		}
	}
	if _, moved := z.moves.Load(transcode.ForFailure); !moved {
		t.Error("no fault has met a camera")
	}
}

func TestAGatewayDoesTheWorkItselfUntilItHasNoRoomAndWhenNoOtherAnswers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		z := newZone(t, 1.5, secret)
		h := z.add(0, func(*helper) {}, secret)
		time.Sleep(3 * time.Second)
		first := z.fly("first", 30, false)
		time.Sleep(time.Second)
		second := z.fly("second", 30, false)
		for _, step := range []struct {
			rule string
			do   func()
			away []bool
			hole time.Duration
		}{
			{"the one that does not fit is sent away", func() {}, []bool{false, true}, noHole},
			{"it comes home, beyond the plan, when its helper dies", func() { h.kill() }, []bool{false, false}, time.Second},
			{"one that is added takes only what does not fit", func() { h = z.add(1, func(*helper) {}, secret) }, nil, noHole},
			{"it comes home when the last helper drains", func() { h.leaving.Store(true) }, []bool{false, false}, noHole},
		} {
			step.do()
			time.Sleep(10 * time.Second)
			away := []bool{first.crew.Away(), second.crew.Away()}
			if step.away == nil && away[0] == away[1] || step.away != nil && !slices.Equal(away, step.away) {
				t.Errorf("%s: away are %v", step.rule, away)
			}
			if wait := max(first.longestWait(), second.longestWait()); wait > step.hole {
				t.Errorf("%s: a viewer waits %v", step.rule, wait)
			}
		}
	})
}

func TestACameraMovesToWhereThereIsRoomForTheLayersThatComeToBeWanted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		z := newZone(t, 0.7, secret)
		z.add(0, func(*helper) {}, secret)
		time.Sleep(3 * time.Second)
		f := z.fly("drone", 30, false)
		f.wanted.Store(0b001)
		time.Sleep(5 * time.Second)
		if f.crew.Away() {
			t.Error("its base layer is not made at home")
		}
		f.wanted.Store(0b111)
		time.Sleep(5 * time.Second)
		if wait := f.longestWait(); !f.crew.Away() || wait > noHole || z.home.left() < 0.69 {
			t.Errorf("away: %v; a viewer waits %v; home has %v cores left", f.crew.Away(), wait, z.home.left())
		}
	})
}

func TestAHelperWhoseLinkBecomesTooSlowIsLeft(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		z := newZone(t, 0, secret)
		h := z.add(0, func(*helper) {}, secret)
		time.Sleep(3 * time.Second)
		f := z.fly("drone", 30, false)
		time.Sleep(3 * time.Second)
		if !f.crew.Away() {
			t.Fatal("the camera is not at the helper")
		}
		for range 250 { // so gradually that it never stalls
			h.delay.Add(int64(time.Millisecond))
			time.Sleep(10 * time.Millisecond)
		}
		time.Sleep(20 * time.Second)
		if wait := f.longestWait(); wait > time.Second || f.crew.Away() {
			t.Errorf("a viewer waits %v; it is still there: %v", wait, f.crew.Away())
		}
	})
}

func TestAPilotsLossIsNotHeldAgainstItsHelper(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		z := newZone(t, 0, secret)
		z.add(0, func(*helper) {}, secret)
		time.Sleep(3 * time.Second)
		f := z.fly("drone", 250, false)
		time.Sleep(2 * time.Second)
		f.loses.Store(true)
		time.Sleep(10 * time.Second)
		if _, moved := z.moves.Load(transcode.ForFailure); moved || f.crew.TakeStats().Frames[top] < 120 {
			t.Errorf("it has moved (%v), or its picture is not back", moved)
		}
	})
}

func TestAStandbyGivesWayToACameraThatNeedsItsCores(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		z := newZone(t, 0, secret)
		small := func(h *helper) { h.plan = 1.4 }
		helpers := []*helper{z.add(0, small, secret), z.add(1, small, secret)}
		time.Sleep(3 * time.Second)
		first := z.fly("first", 60, false)
		time.Sleep(5 * time.Second)
		if helpers[0].jobs.Load() != 1 || helpers[1].jobs.Load() != 1 {
			t.Fatal("it has no standby")
		}
		second := z.fly("second", 60, false)
		time.Sleep(2 * time.Second)
		if wait := max(first.longestWait(), second.longestWait()); wait > noHole || min(helpers[0].left(), helpers[1].left()) < 0 {
			t.Errorf("a viewer waits %v, and the helpers have %v and %v cores left", wait, helpers[0].left(), helpers[1].left())
		}
	})
}
