package share

import (
	"testing"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/bwe/ramp"
	"github.com/steadycast/steadycast/internal/bwe/selector"
	"github.com/steadycast/steadycast/internal/protocol/media"
)

func TestAPolicerIsForgottenOnceRampsPassFarBeyondIt(t *testing.T) {
	for level, found := range map[units.Bitrate]bool{2000: true, 12_000: false} {
		l := ungrouped()
		l.part = part{weight: 1}
		for range ramp.SettledAfter {
			l.believe(ramp.Reading{Level: 1450 * units.Kbps, Full: true, Dropped: true, Passed: 0.42})
		}
		l.believe(passed(level))
		if l.believe(passed(level)); l.policer.Found() != found {
			t.Errorf("after two ramps that passed %d kbps, the policer is %+v", level, l.policer)
		}
	}
}

func TestAViewerOfAThinBaseLayerTakesPartInRamps(t *testing.T) {
	thin := ladder
	thin[media.Base] = selector.NeedOf(&media.Rung{Live: true, Rate: 80 * units.Kbps}, 0, media.Deadline)
	for name, l := range map[string]*lone{"who knows of no neighbours": newLone(), "who knows of some": ungrouped()} {
		l.in.Needs = &thin
		l.follow(l.now, &l.in)
		if l.plan(l.now.Add(planDelay), ramp.Ramp{Number: 2, Began: l.now}, &l.in, l.random); !l.sweep.Open {
			t.Errorf("one %s misses the ramp", name)
		}
	}
}

// Behind CoDel a WebSocket's ramps end wherever TCP's window does, well under its link's 2 Mbps.
func TestAViewerOverTCPFindsOutThatItIsAlone(t *testing.T) {
	l := newLone()
	l.in.Gauge.Withheld, l.in.Gauge.Reported = l.now, l.now
	l.sharing.presume(presumed) // a like link dipped at the same moment
	for _, level := range []units.Bitrate{1080, 982, 1171, 1139, 995, 1108} {
		l.together(full(level))
		l.byItself(passed(1430))
	}
	if l.sharing.known() {
		t.Error("after six ramps it still takes itself for one of a crowd")
	}
}

func TestASuspectBehindAPolicerMayHaveWhatGotThroughInARampOfEverybodys(t *testing.T) {
	for share, want := range map[float64]media.Layer{0.5: top, 0.2: middle} {
		l := newLone()
		l.sharing.suspect(l.now)
		if l.together(ramp.Reading{Level: 12 * mbps, Full: true, Dropped: true, Passed: share}); l.fair != want {
			t.Errorf("with %v of 12 Mbps through, it may have layer %d", share, l.fair)
		}
	}
}

func TestASuspectBehindAPolicerDoesNotMissEverybodysRampToRepeatAnother(t *testing.T) {
	l := newLone()
	l.sharing.suspect(l.now)
	l.ramp.Number++
	if l.together(ramp.Reading{Level: 12 * mbps, Full: true, Dropped: true, Passed: 0.5}); l.repeating {
		t.Error("it repeats a ramp that the neighbours may have sat out")
	}
}
