package feed

import (
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/media"
)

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
		var got media.Layer
		for i := range time.Duration(8) {
			sent := start.Add(i * tc.every)
			for range 3 { // the reports and the viewer all tell of it
				l.late(sent.Add(tc.after), tc.layer, sent)
			}
			got = l.update(sent.Add(tc.after), &[media.MaxLayers]time.Duration{tc.slack, tc.slack, tc.slack})
		}
		if got != tc.want {
			t.Errorf("%s: layer %d is withheld, want %d", tc.rule, got, tc.want)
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
		l.update(now, &[media.MaxLayers]time.Duration{top: 3 * ms})
		if got := l.update(now.Add(tc.later), &[media.MaxLayers]time.Duration{top: tc.slack}); got != tc.want {
			t.Errorf("after %v, with a slack of %v for 3ms: layer %d is withheld, want %d", tc.later, tc.slack, got, tc.want)
		}
	}
}

func TestALayerIsNotWithheldForALinkThatFellUnderIt(t *testing.T) {
	const now, top = units.Instant(time.Hour), media.Layer(2)
	for rate, want := range map[units.Bitrate]media.Layer{800 * units.Kbps: top, 3500 * units.Kbps: 0} {
		f := Feed{policy: measured{}, lateLayer: lateLayer{layer: top, forgiven: now.Add(mostLate * lateEvery)}}
		f.decision.Tight, f.view.Ladder[top].Rate = true, rate
		if got := f.withheld(now, &[media.MaxLayers]time.Duration{top: -time.Millisecond}); got != want {
			t.Errorf("a layer of %v on 1 Mbps: layer %d is withheld, want %d", rate, got, want)
		}
		if f.view.Ladder[top].Rate = 3500 * units.Kbps; f.withheld(now.Add(time.Second), &[media.MaxLayers]time.Duration{}) != 0 {
			t.Error("a layer that was withheld still is, on a link that has since fallen under it")
		}
	}
}
