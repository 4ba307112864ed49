package share

import (
	"encoding/json"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/bwe/path"
	"github.com/steadycast/steadycast/internal/bwe/ramp"
	"github.com/steadycast/steadycast/internal/bwe/selector"
	"github.com/steadycast/steadycast/internal/protocol/media"
)

// settledOffice returns 20 viewers who have had a minute on a link with leftovers for some.
func settledOffice() (*world, *link, []*viewer) {
	w, l := newWorld().address(0), &link{rate: 45 * mbps}
	viewers := w.join(20, l)
	w.run(time.Minute)
	return w, l, viewers
}

// deepestQueue runs the world for a time, and returns the most that a link held.
func deepestQueue(w *world, l *link, d time.Duration) (deepest time.Duration) {
	for range d / (ticksInEachReport * tick) {
		w.run(ticksInEachReport * tick)
		deepest = max(deepest, l.backlog)
	}
	return deepest
}

func TestAFallIsAnsweredWhileTheBusIsAway(t *testing.T) {
	for _, rate := range []units.Bitrate{41 * mbps, 32 * mbps} { // the second overloads it
		w, l, viewers := settledOffice()
		w.away = true
		w.run(2 * ramp.Period)
		l.rate = rate
		if w.run(45 * time.Second); w.fill(l) > 0.85 || layers(viewers)[middle] < 10 {
			t.Errorf("at %v: layers %v fill %.2f", rate, layers(viewers), w.fill(l))
		}
	}
}

func TestARelayThatWasCutOffMisleadsNobodyOnItsReturn(t *testing.T) {
	w, _, _ := settledOffice()
	w.away = true
	w.run(3 * ramp.Period)
	message, _ := json.Marshal(w.groups[0].tallies.of(w.groups[0].self))
	var told tally
	if json.Unmarshal(message, &told); told.Link != (bottleneck{}) {
		t.Errorf("it passes on %+v", told.Link)
	}
}

func TestViewersBetweenTwoRelaysKeepTheirShare(t *testing.T) {
	w, _, viewers := settledOffice()
	since := w.now
	for range 4 { // at each phase of a ramp
		w.viewers = viewers[:8]
		w.run(ramp.Period)
		w.viewers = viewers
		w.run(4*ramp.Period + round)
	}
	if at := w.changes(since); len(at) != 0 {
		t.Errorf("%d changes of layer", len(at))
	}
}

func TestACrowdThatMovesToOtherRelaysIsMeasuredWithAllItsVideo(t *testing.T) {
	for rule, late := range map[string]int{"leftovers are above the ramp": 0, "some come too late to pad": 10} {
		w, l, viewers := settledOffice()
		had := layers(viewers)
		w.run(ramp.At(w.now, w).Began.Add(ramp.Period + planDelay).Sub(w.now))
		w.groups, w.viewers = nil, nil
		w.address(0)
		for i, v := range viewers {
			if i == len(viewers)-late {
				w.run(time.Second)
			}
			proof := v.Save()
			v.Member, v.share, v.sent = Member{}, Share{}, nil
			v.Resume(w.now, proof)
			w.groups[i%len(w.groups)].Join(w.now, &v.Member)
			w.viewers = append(w.viewers, v)
		}
		w.run(ramp.Period)
		if read := w.groups[0].link.Capacity.Rate; !ramp.Same(read, l.rate) {
			t.Errorf("%s: it reads %v of %v, with layers %v", rule, read, l.rate, had)
		}
	}
}

func TestOnceTheCapacityIsKnownARampEndsByItselfAndStillFindsARise(t *testing.T) {
	w, l, viewers := settledOffice()
	w.lag = 300 * time.Millisecond
	if queue := deepestQueue(w, l, 4*ramp.Period); queue > 3*gentle/2 {
		t.Errorf("with reports 300ms late, a ramp built %v of queue", queue)
	}
	w.lag, l.rate = reportLag, 100*mbps
	if w.run(30 * time.Second); layers(viewers)[top] != 20 {
		t.Errorf("there is room for all on top, but they are on %v", layers(viewers))
	}
}

func TestRampsLearnToGoPastAShapersBucket(t *testing.T) {
	w := newWorld().address(0)
	w.join(10, &link{rate: 20 * mbps, bucket: 100 * time.Millisecond})
	w.run(2 * time.Minute)
	for range 8 {
		if w.run(ramp.Period); w.groups[0].link.Missed != 0 {
			t.Fatal("a ramp ended before it found the link full")
		}
	}
}

func TestWhatARampLosesIsNotHeldAgainstTheLayer(t *testing.T) {
	w, _, viewers := settledOffice()
	v := viewers[0]
	for v.part.number != v.ramp.Number || w.now < v.ramp.Reaches(v.level.Rate) || w.now > v.sweep.Until {
		w.run(ticksInEachReport * tick)
	}
	for _, tc := range []struct {
		after  time.Duration
		counts bool
	}{{drainTime / 4, false}, {2 * drainTime, true}} {
		lost := []path.Sample{{Sent: path.Sent{At: w.now.Add(tc.after)}, Lost: true}}
		v.gauge.Take(w.now, w.now, lost)
		if v.Observe(lost, &v.gauge); v.gauge.Loss.Recent() > 0 != tc.counts {
			t.Errorf("a loss %v after the link was full: recent loss is %v", tc.after, v.gauge.Loss.Recent())
		}
	}
}

func TestARelaysCatchingUpIsExcusedButAFallIsNot(t *testing.T) {
	for _, tc := range []struct {
		rule      string
		stalled   int // the viewer whose relay is, or -1
		congested time.Duration
		excused   bool
	}{
		{"its own relay has stalled", 0, drainTime / 2, true},
		{"a neighbour's has", 1, drainTime / 2, true},
		{"none has", -1, drainTime / 2, false},
		{"the congestion outlasts any backlog", 0, 3 * drainTime / 2, false},
	} {
		w, _, viewers := settledOffice()
		for i := range 4 {
			if tc.stalled >= 0 {
				viewers[tc.stalled].Stalled(w.now.Add(-150*time.Millisecond), w.now)
			}
			if i < 3 {
				w.run(time.Second)
			}
		}
		viewers[0].choked = true
		if w.run(tc.congested); viewers[0].share.Excused != tc.excused {
			t.Errorf("%s: excused is %t", tc.rule, !tc.excused)
		}
	}
}

func TestBehindAFairQueueOnlyTheFastestCanTellWhenItIsFull(t *testing.T) {
	r := outcome{Light: poll{Read: 8, Level: 12 * mbps, Agreed: 8}, Heavy: poll{Read: 2, Full: 2, Level: 2 * mbps, Agreed: 2}}
	if found, spared := r.verdict(false, false); found != r.Heavy || !spared {
		t.Errorf("the verdict is %+v", found)
	}
	if found, _ := r.verdict(true, false); found.full() {
		t.Error("in a queue that is known to be common, two outvote eight")
	}
}

func TestAFarMembersKeyframesDoNotCountAgainstItsShare(t *testing.T) {
	m := Member{needs: ladder, cap: top}
	m.needs[middle] = selector.NeedOf(&media.Rung{Live: true, Rate: 1200 * units.Kbps, Keyframe: 20_000}, 0, 80*time.Millisecond)
	m.needs[top].Climb = selector.Band{} // its keyframes cannot be on time at all
	if m.within(1850*units.Kbps) != media.Base {
		t.Error("on a link of its own, its keyframes would be late")
	}
	if m.verified = true; m.within(1850*units.Kbps) != middle || m.within(100*mbps) != middle {
		t.Errorf("in a crowd it takes layers %d and %d", m.within(1850*units.Kbps), m.within(100*mbps))
	}
}

func TestCongestionIsExcusedForAsLongAsTheLinkServesTheLayersRate(t *testing.T) {
	for served, excused := range map[units.Bitrate]bool{2 * mbps: true, mbps: false} {
		w, _, viewers := settledOffice()
		v, g := on(middle, viewers)[0], path.NewGauge()
		burst := make([]path.Sample, 30)
		for i := range burst {
			burst[i] = path.Sample{Sent: path.Sent{At: w.now, Size: 1200}, Arrived: served.TimeFor(units.Bytes(1200 * i))}
		}
		g.Take(w.now, w.now, burst)
		later := w.now.Add(2 * drainTime)
		if v.Stalled(later.Add(-150*time.Millisecond), later); v.excuses(later, &Input{Congested: true, Gauge: &g}) != excused {
			t.Errorf("served at %v, excused is %t", g.Busy.Rate(), !excused)
		}
	}
}
