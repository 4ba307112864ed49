package share

import (
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/bwe/path"
	"github.com/steadycast/steadycast/internal/bwe/ramp"
	"github.com/steadycast/steadycast/internal/protocol/media"
)

// ungrouped returns a viewer on the middle layer who knows of neighbours, but has no group.
func ungrouped() *lone {
	l := newLone()
	l.sharing.presume(certain)
	l.verified = true
	l.follow(l.now, &l.in)
	return l
}

func TestWhatAMemberWithNoGroupClimbsBy(t *testing.T) {
	roomy := full(5000)
	for _, tc := range []struct {
		rule  string
		amend func(*lone)
		want  media.Layer
	}{
		{"its own reading", func(*lone) {}, top},
		{"not one for which it padded slower than the rest", func(l *lone) { l.last.weight = 0.5 }, middle},
		{"nor one from before more came", func(l *lone) {
			l.verified, l.group, l.last.size = false, &Group{}, 2
			l.group.total.Demand.Size = 4
		}, middle},
		{"but those who come to its address are nothing to one who is outside the pool", func(l *lone) {
			l.verified, l.dissents, l.group = false, mostDissents, &Group{}
			l.group.total.Demand.Size = 4
		}, top},
		{"and no more than the newest reading", func(l *lone) { l.last.Level = 2 * mbps }, middle},
	} {
		l := ungrouped()
		l.part = part{weight: 1}
		l.believe(roomy)
		tc.amend(l)
		if l.choose(l.now, l.in.Gauge, l.random); l.next != tc.want {
			t.Errorf("%s: it takes layer %d", tc.rule, l.next)
		}
	}
}

func TestALeapInARampThatNotAllTakeIsNotBelieved(t *testing.T) {
	l := ungrouped()
	l.together(full(2000))
	l.ramp.Number--
	if l.together(full(5000)); l.level.Rate != 2*mbps {
		t.Errorf("the level is %v", l.level.Rate)
	}
}

func TestTheMiddleLayerWaitsForTheTopToGoFirstAndThenGoesAtLeisure(t *testing.T) {
	var latest time.Duration
	for seed := range 10 {
		l := ungrouped()
		for range seed {
			l.random.Uint64()
		}
		for range patience {
			l.together(full(1350))
		}
		if l.next != middle {
			t.Fatal("it has gone as soon as the top layer would")
		}
		if l.together(full(1350)); l.next != media.Base {
			t.Fatal("it stays")
		}
		latest = max(latest, l.moveAt.Sub(l.now))
	}
	if latest <= stagger {
		t.Errorf("all ten go within %v", latest)
	}
}

func TestItsOwnProbeSpoilsAViewersReading(t *testing.T) {
	l := ungrouped()
	l.ramp.Began = l.now
	l.sweep.Begin(l.ramp, ramp.Lowest, ramp.Lowest, ramp.Lowest, mbps, deep)
	l.in.Probing = true
	if l.Advance(l.now, &l.in, l.random); l.sweep.Open {
		t.Error("the sweep goes on")
	}
}

func TestARampsQueueIsHiddenFromGCCUnlessItIsDeeperOrLastsLonger(t *testing.T) {
	l := ungrouped()
	l.together(full(2000))
	filled := l.ramp.Reaches(2 * mbps)
	samples := []path.Sample{
		{Sent: path.Sent{At: filled.Add(drainTime / 2)}, Queue: rampQueue / 2},
		{Sent: path.Sent{At: filled.Add(drainTime / 2)}, Queue: 2 * rampQueue},
		{Sent: path.Sent{At: filled.Add(2 * drainTime)}, Queue: rampQueue / 2},
	}
	if l.Observe(samples, l.in.Gauge); !samples[0].Doubtful || samples[1].Doubtful || samples[2].Doubtful {
		t.Errorf("the samples are %+v", samples)
	}
}

func TestAPolicersLossesAreForgivenForLonger(t *testing.T) {
	for passed, counts := range map[float64]bool{0: true, 0.8: false} {
		l := ungrouped()
		l.together(ramp.Reading{Level: 2 * mbps, Full: true, Passed: passed})
		lost := []path.Sample{{Sent: path.Sent{At: l.ramp.Reaches(2 * mbps).Add(3 * drainTime / 2)}, Lost: true}}
		l.in.Gauge.Take(l.now, l.now, lost)
		if l.Observe(lost, l.in.Gauge); l.in.Gauge.Loss.Recent() > 0 != counts {
			t.Errorf("with %v passed, recent loss is %v", passed, l.in.Gauge.Loss.Recent())
		}
	}
}

func TestPulsesAllowNoMoreThanRampsDidBeforeTheDownload(t *testing.T) {
	w, l := newWorld().address(0), &link{rate: 50 * mbps, cross: 28 * mbps}
	viewers := w.join(20, l)
	w.run(30 * time.Second)
	base := on(media.Base, viewers)
	l.download = true
	if w.run(time.Minute); len(base) == 0 || layers(base)[media.Base] != len(base) || !base[0].download.running {
		t.Errorf("%d were on the base layer, and are now on %v", len(base), layers(base))
	}
}

func TestALayerThatFailsBesideADownloadIsLeftAloneForAWhile(t *testing.T) {
	w := newWorld().address(0)
	v := w.join(20, &link{rate: 50 * mbps, download: true})[0]
	for v.now != middle {
		w.run(time.Second)
	}
	v.now = media.Base
	if w.run(barred / 2); v.now != media.Base {
		t.Error("it is tried again at once")
	}
	if w.run(barred); v.now != middle {
		t.Error("it is never tried again")
	}
}

func TestALinkWhoseRampsReadTheSameEachTimeHasNoDownload(t *testing.T) {
	w := newWorld().address(0)
	v := w.join(20, &link{rate: 50 * mbps, download: true})[0]
	w.run(30 * time.Second)
	v.part = part{weight: 1, video: 300 * units.Kbps}
	for range ramp.SettledAfter + 1 {
		v.believe(full(400))
	}
	if v.noticeDownload(w.now, &v.gauge); v.download.running {
		t.Error("it goes by pulses")
	}
}

func TestALoneViewerDoesNotPadForALayerThatItsLinkHasSinceFallenUnder(t *testing.T) {
	for own, pads := range map[units.Bitrate]bool{5 * mbps: true, 400 * units.Kbps: false} {
		l := newLone()
		video := ladder[top].Wire
		l.in.Layer, l.in.Limited, l.ramp.Began = top, true, l.now
		l.Advance(l.now, &l.in, l.random)
		l.sweep.Begin(l.ramp, video, ramp.Lowest, video, 2*video, shallow)
		if l.in.Own = own; !pads {
			l.in.Layer = media.Base
		}
		if pad := l.Advance(l.sweep.PadFrom, &l.in, l.random).Pad; pad.ID != 0 != pads {
			t.Errorf("on a link of %v it pads at %v", own, pad.Rate)
		}
	}
}
