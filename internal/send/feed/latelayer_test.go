package feed

import (
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/bwe/selector"
	"github.com/steadycast/steadycast/internal/protocol/media"
)

// withheld returns the lowest layer that is, or zero.
func withheld(now units.Instant, c *selector.Ceilings) media.Layer {
	return (c.Highest(now, selector.Lasting) + 1) % media.MaxLayers
}

func TestWhenALayerWithLateKeyframesIsWithheld(t *testing.T) {
	const start, ms, top = units.Instant(time.Hour), time.Millisecond, media.Layer(2)
	for _, tc := range []struct {
		rule         string
		layer        media.Layer
		every, after time.Duration // its keyframes are sent, and a frame is late after each
		slack        time.Duration
		want         media.Layer
	}{
		{"most of its keyframes are late", top, 5 * time.Second, 300 * ms, 0, top},
		{"not if few are", top, 30 * time.Second, 300 * ms, 0, 0},
		{"nor if they have time, so that the cause is another", top, 5 * time.Second, 300 * ms, 40 * ms, 0},
		{"nor for other frames", top, 5 * time.Second, time.Second, 0, 0},
		{"and never the base layer", media.Base, 5 * time.Second, 300 * ms, 0, 0},
	} {
		var l lateLayer
		var c selector.Ceilings
		var got media.Layer
		for i := range time.Duration(8) {
			sent := start.Add(i * tc.every)
			for range 3 { // the reports and the viewer all tell of it
				l.late(sent.Add(tc.after), tc.layer, sent)
			}
			l.update(sent.Add(tc.after), &slacks{tc.slack, tc.slack, tc.slack}, &c)
			got = withheld(sent.Add(tc.after), &c)
		}
		if got != tc.want {
			t.Errorf("%s: layer %d is withheld, want %d", tc.rule, got, tc.want)
		}
	}
}

func TestAFarViewersSecondLateKeyframeWithholdsItsLayer(t *testing.T) {
	const start, trip, top = units.Instant(time.Hour), 460 * time.Millisecond, media.Layer(2)
	f := join()
	f.link.credited = trip / 3
	f.link.Gauge.RTT, f.track.stream.layer = trip, top
	for i, want := range []media.Layer{0, top} {
		f.track.stream.keyframeSent = start.Add(time.Duration(i) * time.Second)
		complaint := f.track.stream.keyframeSent.Add(trip + 50*time.Millisecond)
		f.chooser.noteLate(complaint)
		f.chooser.lateLayer.update(complaint, new(slacks), &f.plan.view.Ceilings)
		if got := withheld(complaint, &f.plan.view.Ceilings); got != want {
			t.Errorf("after complaint %d, layer %d is withheld, want %d", i+1, got, want)
		}
	}
}

func TestAWithheldLayerComesBackWithMoreTimeOrAfterLong(t *testing.T) {
	const now, ms, top = units.Instant(time.Hour), time.Millisecond, media.Layer(2)
	for _, tc := range []struct {
		later, slack time.Duration
		want         media.Layer
	}{{time.Minute, 8 * ms, top}, {time.Minute, 15 * ms, 0}, {lateFor, 3 * ms, 0}} {
		l := lateLayer{layer: top, forgiven: now.Add(mostLate * lateEvery)}
		var c selector.Ceilings
		l.update(now, &slacks{top: 3 * ms}, &c)
		l.update(now.Add(tc.later), &slacks{top: tc.slack}, &c)
		if got := withheld(now.Add(tc.later), &c); got != tc.want {
			t.Errorf("after %v, with a slack of %v for 3ms: layer %d is withheld, want %d", tc.later, tc.slack, got, tc.want)
		}
	}
}

func TestALayerIsNotWithheldForALinkThatFellUnderIt(t *testing.T) {
	const now, top = units.Instant(time.Hour), media.Layer(2)
	for rate, want := range map[units.Bitrate]media.Layer{800 * units.Kbps: top, 3500 * units.Kbps: 0} {
		f := withPolicy(measured{})
		f.chooser.lateLayer = lateLayer{layer: top, forgiven: now.Add(mostLate * lateEvery)}
		f.plan.decision.Tight, f.plan.view.Ladder[top].Rate = true, rate
		f.chooser.limitLateLayer(now, &slacks{top: -time.Millisecond})
		if got := withheld(now, &f.plan.view.Ceilings); got != want {
			t.Errorf("a layer of %v on 1 Mbps: layer %d is withheld, want %d", rate, got, want)
		}
		f.plan.view.Ladder[top].Rate = 3500 * units.Kbps
		if f.chooser.limitLateLayer(now.Add(time.Second), &slacks{}); withheld(now.Add(time.Second), &f.plan.view.Ceilings) != 0 {
			t.Error("a layer that was withheld still is, on a link that has since fallen under it")
		}
	}
}
