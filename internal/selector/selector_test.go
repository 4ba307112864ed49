package selector_test

// How a Selector follows a link is tested through a whole feed, in package feed.

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/bwe/path"
	"github.com/steadycast/steadycast/internal/control"
	"github.com/steadycast/steadycast/internal/media"
	"github.com/steadycast/steadycast/internal/selector"
	"github.com/steadycast/steadycast/internal/units"
	"github.com/steadycast/steadycast/internal/uplink"
	"github.com/steadycast/steadycast/lab/netem"
)

const (
	ms, second        = time.Millisecond, time.Second
	kbps              = units.Kbps
	start             = units.Instant(time.Hour)
	base, middle, top = media.Layer(0), media.Layer(1), media.Layer(2)
)

// ladder returns rungs of so many kbps. Zero is a layer that is not being sent.
func ladder(rates ...units.Bitrate) (l media.Ladder) {
	for i, rate := range rates {
		l[i] = media.Rung{Live: rate > 0, Rate: rate * kbps, Keyframe: (4 * rate * kbps).In(second / 30), Interval: second / 30}
	}
	return l
}

func TestOnlyLiveLayersAreChosen(t *testing.T) {
	all, noMiddle, noBase, none := ladder(300, 1200, 3500), ladder(300, 0, 3500), ladder(0, 1200, 3500), ladder()
	for _, tc := range []struct {
		rule      string
		got, want media.Layer
	}{
		{"the highest within a limit", selector.Highest(&all, middle), middle},
		{"which may be lower than the limit", selector.Highest(&noMiddle, middle), base},
		{"or higher, if there is no other", selector.Highest(&noBase, base), middle},
		{"or none", selector.Highest(&none, top), media.NoLayer},
		{"a climb skips a missing layer", selector.Above(&noMiddle, base), top},
		{"and ends at the top", selector.Above(&all, top), media.NoLayer},
		{"a step down goes to what fits", selector.Fitting(&all, top, 1270*kbps), middle},
		{"with its headers", selector.Fitting(&all, top, 1260*kbps), base},
		{"and is a step even if all fits", selector.Fitting(&all, top, 9000*kbps), middle},
	} {
		if tc.got != tc.want {
			t.Errorf("%s: got layer %d, want %d", tc.rule, tc.got, tc.want)
		}
	}
}

// rig sends a Selector's layer, or its train, evenly over a link.
type rig struct {
	selector.Policy
	now      units.Instant
	view     selector.View
	decision selector.Decision
	pipe     *netem.Pipe
	next     units.Instant
	flying   []path.Sample
	changes  int
}

const oneWay = 20 * ms

func newRig(capacity units.Bitrate, steps ...netem.Step) *rig {
	return rigOn(netem.Lane{Capacity: capacity, Steps: steps})
}

func rigOn(lane netem.Lane) *rig {
	gauge := path.NewGauge()
	room := media.Deadline - 2*oneWay
	return &rig{
		Policy: selector.New(rand.New(rand.NewPCG(1, 1))), now: start, next: start,
		view: selector.View{Ladder: ladder(300, 1200, 3500), Gauge: &gauge, Beat: new(uplink.Clock), Cap: top, Room: room, KeyframeRoom: [...]time.Duration{room, room, room}},
		pipe: netem.New(netem.Spec{Lane: lane, Delay: oneWay}, start, 1).Forward,
	}
}

func (r *rig) run(d time.Duration) {
	for end := r.now.Add(d); r.now < end; r.now = r.now.Add(ms) {
		if r.now.Sub(start)%(50*ms) == 0 && r.report() || r.now >= r.decision.Next {
			r.view.Spare = media.Deadline - 2*oneWay - r.view.Gauge.Queue
			if r.decision = r.Decide(r.now, &r.view); r.decision.Layer != r.view.Sending {
				r.view.Sending = r.decision.Layer
				r.changes++
			}
		}
		for r.next = max(r.next, r.now); r.next < r.now.Add(ms); {
			rate, sent := 10*kbps, path.Sent{At: r.next, Size: 100}
			if train := r.decision.Train; r.now < train.Until {
				rate, sent.Size, sent.Train = train.Rate, uint16(train.Packet), train.ID
			} else if r.view.Sending != media.NoLayer {
				rate = selector.Wire(r.view.Ladder[r.view.Sending])
				sent.Size = uint16(min(rate.In(5*ms), 1200))
			}
			fate := r.pipe.Enter(r.next, netem.Packet{Size: units.Bytes(sent.Size)})
			r.flying = append(r.flying, path.Sample{Sent: sent, Lost: fate.Verdict != netem.Delivered, Arrived: fate.Arrives.Sub(start)})
			r.next = r.next.Add(rate.TimeFor(units.Bytes(sent.Size)))
		}
	}
}

func (r *rig) report() bool {
	known := 0
	for i, s := range r.flying {
		if !s.Lost && start.Add(s.Arrived+oneWay) <= r.now {
			known = i + 1
		}
	}
	if known > 0 {
		r.view.Gauge.Take(r.now, r.now, r.flying[:known])
		r.Report(r.now, r.flying[:known], r.view.Gauge)
		r.flying = r.flying[known:]
	}
	return known > 0
}

func TestAViewerIsToldWhyItHasNoBetterPicture(t *testing.T) {
	for _, tc := range []struct {
		capacity units.Bitrate
		change   func(*selector.View)
		layer    media.Layer
		why      control.Why
	}{
		{9000 * kbps, func(*selector.View) {}, top, control.Best},
		{2000 * kbps, func(*selector.View) {}, middle, control.Link},
		{9000 * kbps, func(v *selector.View) { v.Cap = middle }, middle, control.Capped},
		{9000 * kbps, func(v *selector.View) { v.Ladder[top].Live = false }, middle, control.CameraLink},
		{9000 * kbps, func(v *selector.View) { v.Ladder = ladder() }, media.NoLayer, control.NoCamera},
		{150 * kbps, func(*selector.View) {}, media.NoLayer, control.TooSlow},
	} {
		r := newRig(tc.capacity)
		tc.change(&r.view)
		if r.run(30 * second); r.decision.Layer != tc.layer || r.decision.Why != tc.why {
			t.Errorf("got layer %d (%v), want %d (%v)", r.decision.Layer, r.decision.Why, tc.layer, tc.why)
		}
	}
}

func TestSilenceAloneDemotesNobody(t *testing.T) {
	r := newRig(6000 * kbps)
	r.run(20 * second)
	for range 50 {
		r.now = r.now.Add(100 * ms)
		if d := r.Decide(r.now, &r.view); d.Layer != top {
			t.Fatalf("after %v without a report, got %+v", r.now.Sub(r.view.Gauge.Reported), d)
		}
	}
}

func TestALayerThatKeepsFailingIsLeftAloneUntilTheLinkRecovers(t *testing.T) {
	const relapses, every = 12, 16 * second
	var steps []netem.Step
	for at := every; at <= relapses*every; at += every {
		steps = append(steps, netem.Step{At: at, Capacity: 600 * kbps}, netem.Step{At: at + 3*second, Capacity: 2000 * kbps})
	}
	r := newRig(2000*kbps, steps...)
	if r.run(relapses*every + 3*second); r.changes > relapses*3/2 {
		t.Errorf("%d changes, where following every relapse would make %d", r.changes, 2*relapses)
	}
	if r.run(30 * second); r.decision.Layer != middle {
		t.Errorf("30 s after the last, got %+v", r.decision)
	}
}

func TestBesideTCPALayerIsJudgedByItsShareOfTheLink(t *testing.T) {
	for capacity, want := range map[units.Bitrate]media.Layer{1500 * kbps: base, 4000 * kbps: middle, 10_000 * kbps: top} {
		r := rigOn(netem.Lane{Capacity: capacity, Queue: netem.Queue{Size: 100 * ms}, Cross: []netem.Cross{{Kind: netem.TCP}}})
		if r.run(60 * second); r.decision.Layer != want {
			t.Errorf("%v: on layer %d, want %d", capacity, r.decision.Layer, want)
		}
	}
}

func TestALayerThatGetsThroughOutlastsOtherTrafficButNotASmallerLink(t *testing.T) {
	for lasts, want := range map[time.Duration]int{6 * second: 0, 30 * second: 1} {
		r := rigOn(netem.Lane{Capacity: 5000 * kbps, Cross: []netem.Cross{{Kind: netem.CBR, Rate: 1100 * kbps, From: 30 * second, Until: 30*second + lasts}}})
		r.run(30 * second)
		r.changes = 0
		if r.run(30 * second); r.changes != want {
			t.Errorf("with the link at 3.9Mbps for %v: %d changes, want %d", lasts, r.changes, want)
		}
	}
}

func TestAPolicerThatHasFallenIsFoundThroughItsOldBucket(t *testing.T) {
	r := rigOn(netem.Lane{Capacity: 6000 * kbps, Queue: netem.Queue{Kind: netem.Policer, Size: 400 * ms}, Steps: []netem.Step{{At: 20 * second, Capacity: 1380 * kbps}}})
	r.run(50 * second)
	r.changes = 0
	if r.run(60 * second); r.decision.Layer != base || r.changes != 0 {
		t.Errorf("on layer %d after %d more changes, want base and none", r.decision.Layer, r.changes)
	}
}

func TestAProofHoldsOnlyForLayersNoLargerThanItWasMadeWith(t *testing.T) {
	old := newRig(5000 * kbps)
	old.run(20 * second)
	for want, camera := range map[media.Layer]media.Ladder{top: ladder(300, 1200, 3500), middle: ladder(300, 1200, 9000)} {
		r := newRig(5000 * kbps)
		r.view.Ladder = camera
		r.Resume(r.now, old.Save())
		if r.run(110 * ms); r.decision.Layer != want {
			t.Errorf("with a top layer of %v: on layer %d after the first report, want %d", camera[top].Rate, r.decision.Layer, want)
		}
	}
}

func TestAFirstClimbGoesOnAtTheNextRelayFromWhereItHadGot(t *testing.T) {
	old := newRig(5000 * kbps)
	for old.decision.Train.Rate < 2000*kbps {
		old.run(ms)
	}
	r := newRig(5000 * kbps)
	for r.Resume(r.now, old.Save()); r.decision.Train.ID == 0; {
		r.run(ms)
	}
	if rate := r.decision.Train.Rate; rate < 1000*kbps {
		t.Errorf("the first train goes at %v, as if the link were unknown", rate)
	}
}

func TestAStoppedPictureDoesNotWaitOnKeyframesThatComeTooOld(t *testing.T) {
	r := newRig(6000 * kbps)
	r.run(20 * second)
	r.view.Ladder[top-1].Keyframe = 100_000 // two thirds of a second of its video
	r.view.Sending, r.view.Missed = media.NoLayer, 1
	if d := r.Decide(r.now, &r.view); d.Layer != top {
		t.Errorf("one may be chance, but got %+v", d)
	}
	r.view.Missed = 2
	if d := r.Decide(r.now, &r.view); d.Layer != top-1 || d.Pace.TimeFor(100_000) > r.view.Room {
		t.Errorf("after two, want the layer below, paced for its keyframes to be on time; got %+v", d)
	}
}

func TestALayerThatRelapsesTwiceIsGivenUpWhoeverIsToBlame(t *testing.T) {
	r := newRig(20_000 * kbps)
	r.run(20 * second)
	for n, want := range []media.Layer{top, middle} {
		r.view.Sending = base // as when the feed restarts lower
		if got := r.Decide(r.now, &r.view).Layer; got != want {
			t.Fatalf("after %d relapses: chose layer %d, want %d", n+1, got, want)
		}
		r.run(second)
	}
}
