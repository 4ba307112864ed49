package bwe_test

import (
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/bwe/capacity"
	"github.com/steadycast/steadycast/internal/bwe/share"
	"github.com/steadycast/steadycast/internal/protocol/media"
	"github.com/steadycast/steadycast/lab/netem"
)

func fifo(capacity units.Bitrate, steps ...netem.Step) netem.Lane {
	return netem.Lane{Capacity: capacity, Steps: steps, Queue: netem.Queue{Kind: netem.DropTail, Size: 300 * ms}}
}

// kinds makes each kind of link, such that video may count on so much of it.
var kinds = map[string]func(units.Bitrate) netem.Lane{
	"plain": func(c units.Bitrate) netem.Lane { return fifo(c) },
	"jitter": func(c units.Bitrate) netem.Lane {
		l := fifo(c)
		l.Jitter = 3 * ms
		return l
	},
	"policer": func(c units.Bitrate) netem.Lane {
		return netem.Lane{Capacity: c, Queue: netem.Queue{Kind: netem.Policer, Size: 400 * ms}}
	},
	"shaper": func(c units.Bitrate) netem.Lane {
		return netem.Lane{Capacity: c, Queue: netem.Queue{Kind: netem.Shaper, Size: 200 * ms, Burst: 80 * ms}}
	},
	"steady traffic": func(c units.Bitrate) netem.Lane {
		l := fifo(c + 2000*kbps)
		l.Cross = []netem.Cross{{Kind: netem.CBR, Rate: 2000 * kbps}}
		return l
	},
}

func TestALayerIsSentOnOneSideOfItsEdgeAndNotOnTheOther(t *testing.T) {
	for name, kind := range kinds {
		for capacity, want := range map[units.Bitrate]media.Layer{1380 * kbps: base, 1560 * kbps: middle, 4050 * kbps: middle, 4500 * kbps: top} {
			r := newRig(kind(capacity), 1)
			r.run(25 * second)
			r.changes = 0
			if got := r.run(time.Minute); got != want || r.changes > 0 {
				t.Errorf("%s at %v: layer %d after %d changes, want %d and none", name, capacity, got, r.changes, want)
			}
		}
	}
}

func TestProbesAreQuickCheapAndHarmless(t *testing.T) {
	for capacity, want := range map[units.Bitrate]media.Layer{360 * kbps: base, 1600 * kbps: middle, 5000 * kbps: top, 50_000 * kbps: top} {
		r := newRig(fifo(capacity), 1)
		if got := r.run(3 * second); got != want {
			t.Errorf("%v: layer %d after 3 s, want %d", capacity, got, want)
		}
		if r.run(5 * time.Minute); r.queue > 100*ms || r.padding > r.video/80 {
			t.Errorf("%v: %d bytes of padding beside %d of video made a queue of %v", capacity, r.padding, r.video, r.queue)
		}
	}
}

func TestALinkThatChangesIsFollowed(t *testing.T) {
	for _, tc := range []struct {
		rule     string
		from, to units.Bitrate
		after    time.Duration
		want     media.Layer
	}{
		{"overuse is answered at once", 6000 * kbps, 450 * kbps, 600 * ms, base},
		{"and by no more than it takes", 6000 * kbps, 2000 * kbps, 2 * second, middle},
		{"a fall that delays no packet is found", 6000 * kbps, 3900 * kbps, 28 * second, middle},
		{"but there is no hurry", 6000 * kbps, 3900 * kbps, 10 * second, top},
		{"a rise is found", 1000 * kbps, 6000 * kbps, 20 * second, top},
	} {
		r := newRig(fifo(tc.from, netem.Step{At: 40 * second, Capacity: tc.to}), 1)
		if got := r.run(40*second + tc.after); got != tc.want {
			t.Errorf("%s: layer %d, want %d", tc.rule, got, tc.want)
		}
	}
}

func TestAPolicerThatFallsFromOutOfSightIsSearchedFor(t *testing.T) {
	lane := kinds["policer"](12_000 * kbps)
	lane.Steps = []netem.Step{{At: 20 * second, Capacity: 1000 * kbps}}
	r := newRig(lane, 1)
	r.run(45 * second)
	r.changes = 0
	if got := r.run(time.Minute); got != base || r.changes > 0 {
		t.Errorf("layer %d after %d changes, want the base layer and none", got, r.changes)
	}
}

func TestBesideADownloadALayerMayTakeHalfTheLink(t *testing.T) {
	for capacity, want := range map[units.Bitrate]media.Layer{1700 * kbps: base, 4000 * kbps: middle, 11_000 * kbps: top} {
		lane := fifo(capacity)
		lane.Queue.Size, lane.Cross = 100*ms, []netem.Cross{{Kind: netem.TCP, Flows: 1}}
		r := newRig(lane, 1)
		if got := r.run(time.Minute); got != want || !r.Capacity().Elastic {
			t.Errorf("%v: layer %d with %+v, want %d", capacity, got, r.Capacity(), want)
		}
	}
}

func TestLostReportsAreNoLostPackets(t *testing.T) {
	r := newRig(fifo(4500*kbps), 1)
	r.lostEvery = 3
	if got := r.run(10 * second); got != top {
		t.Errorf("layer %d, want the top one", got)
	}
}

type noBus struct{}

func (noBus) Subscribe(string)       {}
func (noBus) Unsubscribe(string)     {}
func (noBus) Publish(string, []byte) {}

func TestAShareCapsTheTarget(t *testing.T) {
	r := newRig(fifo(20_000*kbps), 1)
	site := share.NewGroup("depot", true, 2000*kbps, "relay", noBus{})
	site.Join(r.now, r.Member())
	got := base
	for range 60 {
		site.Advance(r.now, r.view.Beat, false)
		got = r.run(second / 2)
	}
	if got != middle {
		t.Errorf("layer %d, want the middle one", got)
	}
}

func TestALayerWhoseKeyframeWouldBeLateIsNotTaken(t *testing.T) {
	r := newRig(fifo(5000*kbps), 1)
	r.view.KeyframeRoom[top] = 70 * ms
	if got := r.run(20 * second); got != middle {
		t.Errorf("layer %d, want the middle one", got)
	}
}

func TestAnotherRelayStartsWhereThisOneWas(t *testing.T) {
	first, next := newRig(kinds["policer"](2000*kbps), 1), newRig(kinds["policer"](2000*kbps), 2)
	first.run(20 * second)
	next.Resume(start, first.Save())
	if got := next.run(50 * ms); got != middle || next.Capacity().Limiter != capacity.Policer {
		t.Errorf("layer %d with %+v, want the middle one and a policer", got, next.Capacity())
	}
}

func FuzzResume(f *testing.F) {
	f.Add(newRig(fifo(2000*kbps), 1).Save())
	f.Add([]byte("\xff\xff\x00\x00\x00\x00\xff\xff\x01\x01\x7f\xff\xff\xff"))
	f.Fuzz(func(t *testing.T, proof []byte) {
		r := newRig(fifo(800*kbps), 1)
		r.Resume(start, proof)
		if got := r.run(20 * second); got != base {
			t.Errorf("a forged proof has kept layer %d", got)
		}
	})
}

func TestALayerThatSwellsIsNoReasonToClimb(t *testing.T) {
	r := newRig(fifo(3000*kbps), 1)
	r.run(10 * second)
	r.view.Ladder[middle].Rate = 5000 * kbps // as a browser's does for a moment, after a keyframe of a still scene
	if got := r.run(50 * ms); got != middle {
		t.Errorf("layer %d, want the middle one", got)
	}
}

func TestJitterPassesForNeitherALimitNorADownload(t *testing.T) {
	for seed := range uint64(10) {
		lane := fifo(15_000 * kbps)
		lane.Jitter = time.Duration(3+seed) * ms
		r := newRig(lane, seed)
		if got, e := r.run(time.Minute), r.Capacity(); got != top || e.Elastic || e.Likely < 4000*kbps {
			t.Errorf("jitter of %v: layer %d with %+v", lane.Jitter, got, e)
		}
	}
}

func TestALinkThatCannotCarryTheBaseLayerIsSentNothingUntilItCan(t *testing.T) {
	r := newRig(fifo(2000*kbps, netem.Step{At: 10 * second, Capacity: 150 * kbps}, netem.Step{At: 30 * second, Capacity: 380 * kbps}), 1)
	r.run(10 * second)
	for range 20 {
		r.view.Broken = r.now
		r.run(second / 2)
	}
	if got := r.run(10 * second); got != media.NoLayer {
		t.Errorf("layer %d on 150 kbps", got)
	}
	if got := r.run(1500 * ms); got != base {
		t.Errorf("layer %d, 1.5 s after the link came back", got)
	}
}
