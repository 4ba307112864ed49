package sim_test

import (
	"fmt"
	"path/filepath"
	"testing"

	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/lab/check"
	"github.com/steadycast/steadycast/lab/scenario"
	"github.com/steadycast/steadycast/lab/sim"
)

// withAsymmetry runs a scenario on relays that were given --max-asymmetry 2, once for each seed.
func withAsymmetry(t *testing.T, file string, seeds uint64, judge func(*testing.T, *check.Result)) {
	if testing.Short() {
		t.Skip("whole scenarios take minutes")
	}
	for seed := uint64(1); seed <= seeds; seed++ {
		t.Run(fmt.Sprint(filepath.Base(file), "/", seed), func(t *testing.T) {
			t.Parallel()
			s, err := scenario.Load(file, scenario.Options{Seed: &seed})
			if err != nil {
				t.Fatal(err)
			}
			checker := check.New(s)
			if err := sim.Run(t.Context(), s, checker, sim.Options{Asymmetry: 2}); err != nil {
				t.Fatal(err)
			}
			result := checker.Finish()
			if fresh := result.Promises[check.Fresh.String()]; fresh.Broke() || fresh.Checked == 0 {
				t.Errorf("fresh: %+v", fresh)
			}
			judge(t, result)
		})
	}
}

func TestNoFrameIsLateOnAPathWithinTheStatedAsymmetry(t *testing.T) {
	for _, file := range []string{"testdata/standing-queues.yaml", "testdata/standing-queues-by-tcp.yaml", "testdata/flooded-by-tcp.yaml", "testdata/lopsided-paths.yaml"} {
		withAsymmetry(t, file, 12, func(*testing.T, *check.Result) {})
	}
}

func TestAStatedAsymmetryGivesFarViewersTheirPicture(t *testing.T) {
	withAsymmetry(t, filepath.Join(root, "far-and-late.yaml"), 2, func(t *testing.T, r *check.Result) {
		for name, group := range r.Groups {
			if name != "antipodes" && group.GoodPicture.Mean < 0.99 || group.Frozen.Worst > 0.05 {
				t.Errorf("%s: good picture %.4f, and the worst frozen %.4f", name, group.GoodPicture.Mean, group.Frozen.Worst)
			}
		}
	})
}

func TestAStatedAsymmetryGivesFarViewersTheirPictureOverTCPToo(t *testing.T) {
	withAsymmetry(t, "testdata/far-by-tcp.yaml", 2, func(t *testing.T, r *check.Result) {
		for name, group := range r.Groups {
			if group.Frozen.Worst > 0.15 { // the farthest take some 5 s to join, and without a credit never do
				t.Errorf("%s: the worst is frozen %.4f", name, group.Frozen.Worst)
			}
		}
	})
}

func neverFrozeOnceJoined(t *testing.T, r *check.Result) {
	if r.Promises[check.Failover.String()].Checked == 0 {
		t.Error("nobody failed over")
	}
	for _, v := range r.Promises[check.BaseFlows.String()].Examples {
		if v.At > 10 { // a join from so far is slow
			t.Error(v)
		}
	}
}

func TestAFarViewerStepsDownBeforeItsWaningCreditFreezesIt(t *testing.T) {
	withAsymmetry(t, "testdata/far-after-a-failover.yaml", 4, neverFrozeOnceJoined)
}

// On one seed in twenty-five a keyframe is late before the sum of its delays says so.
func TestAFarViewerStepsDownInTimeOnAnySeed(t *testing.T) {
	if testing.Short() {
		t.Skip("whole scenarios take minutes")
	}
	if testkit.KnownBug(t, "froze for|had no picture") {
		return
	}
	withAsymmetry(t, "testdata/far-after-a-failover.yaml", 100, neverFrozeOnceJoined)
}

func TestAFarViewerDoesNotClimbToALayerThatFreezesIt(t *testing.T) {
	if testing.Short() {
		t.Skip("whole scenarios take minutes")
	}
	if testkit.KnownBug(t, "froze for") {
		return
	}
	withAsymmetry(t, "testdata/farthest.yaml", 20, func(t *testing.T, r *check.Result) {
		for _, v := range r.Promises[check.BaseFlows.String()].Examples {
			if v.At > 15 { // a join from so far is slow
				t.Error(v)
			}
		}
	})
}

func TestAFarViewerIsNotFrozenByOneClimbAfterAnother(t *testing.T) {
	withAsymmetry(t, "testdata/farthest.yaml", 20, func(t *testing.T, r *check.Result) {
		const joins, tries = 3, 2 // a join from so far is slow
		if tally := r.Promises[check.BaseFlows.String()]; tally.Violations > joins+tries {
			t.Error(tally.Examples)
		}
	})
}

func TestAFarViewerKeepsItsLayerAfterAFailover(t *testing.T) {
	if testing.Short() {
		t.Skip("whole scenarios take minutes")
	}
	if testkit.KnownBug(t, "too low") {
		return
	}
	withAsymmetry(t, "testdata/far-after-a-failover.yaml", 2, func(t *testing.T, r *check.Result) {
		if tally := r.Promises[check.RightLayer.String()]; tally.Broke() {
			t.Error(tally.Examples)
		}
	})
}

func TestAWaningCreditDoesNotFlapAJitteryViewer(t *testing.T) {
	withAsymmetry(t, "testdata/far-and-jittery.yaml", 20, func(t *testing.T, r *check.Result) {
		if tally := r.Promises[check.Steady.String()]; tally.Broke() {
			t.Error(tally.Examples)
		}
	})
}

func keeping(p check.Promise) func(*testing.T, *check.Result) {
	return func(t *testing.T, r *check.Result) {
		if tally := r.Promises[p.String()]; tally.Broke() {
			t.Error(tally.Examples)
		}
	}
}

func TestNoFrameIsLateOnACreditThatAnotherRelayProved(t *testing.T) {
	withAsymmetry(t, "testdata/inherited-credit.yaml", 4, func(*testing.T, *check.Result) {})
}

func TestNoFrameIsLateOnARouteThatShortensAsTheClocksPart(t *testing.T) {
	withAsymmetry(t, "testdata/shortening-route.yaml", 4, func(*testing.T, *check.Result) {})
}

func TestALayerThatASlowlyWaningCreditHasOutgrownIsNotTakenAgainAtOnce(t *testing.T) {
	withAsymmetry(t, "testdata/far-jittery-and-drifting.yaml", 3, keeping(check.Steady))
}

func TestAFarViewerThatClimbsBeforeItsTestIsStillTested(t *testing.T) {
	withAsymmetry(t, "testdata/far-and-untested.yaml", 4, keeping(check.RightLayer))
}

func TestAFarViewerKeepsItsPictureWhileItsClockIsSlewed(t *testing.T) {
	if testing.Short() {
		t.Skip("whole scenarios take minutes")
	}
	if testkit.KnownBug(t, "is frozen") {
		return
	}
	withAsymmetry(t, "testdata/far-and-slewing.yaml", 2, func(t *testing.T, r *check.Result) {
		if worst := r.Groups["far"].Frozen.Worst; worst > 0.05 {
			t.Errorf("the worst is frozen %.4f", worst)
		}
	})
}
