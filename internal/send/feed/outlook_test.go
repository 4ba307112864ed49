package feed_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/bwe"
	"github.com/steadycast/steadycast/internal/protocol/control"
	"github.com/steadycast/steadycast/internal/protocol/media"
	"github.com/steadycast/steadycast/internal/send/feed"
	"github.com/steadycast/steadycast/lab/netem"
)

// paced holds the middle layer to a pace, which may be all that the link takes.
type paced struct {
	obedient
	pace  units.Bitrate
	tight bool
}

func (p paced) Decide(now units.Instant, _ *bwe.View) bwe.Decision {
	return bwe.Decision{Layer: middle, Pace: p.pace, Tight: p.tight, Next: now.Add(10 * ms)}
}

// farAway returns a rig whose viewer has been watching the middle layer for a
// while. It never complains of a late frame, so any request is the feed's own.
func farAway(t *testing.T, spec netem.Spec, oneWay time.Duration, p paced) *rig {
	spec.Delay = oneWay
	r := newRig(t, spec, func(c *feed.Config) { c.Policy = func(*rand.Rand) feed.Policy { return p } })
	r.run(3 * second)
	r.keyframes = 0
	return r
}

var justFits = paced{pace: 1600 * kbps, tight: true}

func (r *rig) oldest() (age time.Duration) {
	for _, f := range r.frames {
		age = max(age, f.shown.Sub(f.captured))
	}
	return age
}

func TestAKeyframeIsAskedForOnWakingIfTheStallWillMakeAFrameLate(t *testing.T) {
	for _, tc := range []struct {
		rule          string
		oneWay, stall time.Duration
		want          int
	}{
		{"a short stall makes none late", 100 * ms, 120 * ms, 0},
		{"nor does a long one on a short path", 20 * ms, 250 * ms, 0},
		{"on a long path it does", 100 * ms, 250 * ms, 1},
	} {
		r := farAway(t, link(1600*kbps), tc.oneWay, justFits)
		r.stall(tc.stall)
		if r.run(5 * ms); r.keyframes != tc.want {
			t.Errorf("%s: asked for %d keyframes at once, want %d", tc.rule, r.keyframes, tc.want)
		}
		if r.run(2 * second); r.keyframes != tc.want {
			t.Errorf("%s: asked for %d keyframes in all, want %d", tc.rule, r.keyframes, tc.want)
		}
	}
}

func TestAKeyframeJumpsABacklogOnlyIfItWouldBeLateBehindIt(t *testing.T) {
	for oneWay, want := range map[time.Duration]int64{20 * ms: 0, 100 * ms: 1} {
		r := farAway(t, link(1600*kbps), oneWay, justFits)
		r.stall(165 * ms)
		r.owed = r.owed.With(middle)
		r.watch(2 * second)
		if bound := r.oldest() + oneWay; r.Counts.LateFrames != want || bound > media.Deadline {
			t.Errorf("at %v one way: skipped %d times, want %d, and a frame seemed %v old", oneWay, r.Counts.LateFrames, want, bound)
		}
	}
}

func TestAFrameThatItsPaceWouldMakeLateGoesFaster(t *testing.T) {
	const oneWay = 175 * ms
	r := farAway(t, link(20_000*kbps), oneWay, paced{pace: 1600 * kbps})
	r.owed = r.owed.With(middle)
	if r.watch(second); r.oldest()+oneWay > media.Deadline-5*ms {
		t.Errorf("a frame seemed %v old", r.oldest()+oneWay)
	}
}

func TestALossIsMendedByAKeyframeOnlyWhereARepairWouldBeLate(t *testing.T) {
	for oneWay, want := range map[time.Duration]int{40 * ms: 0, 100 * ms: 1} {
		r := farAway(t, link(20_000*kbps), oneWay, paced{pace: 10_000 * kbps})
		r.run(r.next.Sub(r.now) + ms)
		r.forward.flying = slices.Delete(r.forward.flying, len(r.forward.flying)-1, len(r.forward.flying))
		if r.run(2*oneWay + 95*ms); r.keyframes != want {
			t.Errorf("at %v one way: asked for %d keyframes on hearing of the loss, want %d", oneWay, r.keyframes, want)
		}
	}
}

func TestARelayThatKeepsStallingKeepsItsViewersLinkBusy(t *testing.T) {
	r := farAway(t, link(1600*kbps), 20*ms, justFits)
	for range 80 {
		r.stall(70 * ms)
		r.run(180 * ms)
	}
	if r.Counts.LateFrames != 0 || r.keyframes != 0 {
		t.Errorf("gave up %d times, and asked for %d keyframes", r.Counts.LateFrames, r.keyframes)
	}
}

// A real encoder sends little of a still scene, and a great deal when it moves.
func TestAFrameFarAboveTheLayersRateIsOnTimeWhereTheLinkHasRoom(t *testing.T) {
	for _, layer := range []media.Layer{media.Base, middle} {
		r := newRig(t, link(100_000*kbps))
		r.tell(control.AppendJSON(nil, control.KindWish, control.Wish{Cap: layer}))
		r.run(15 * second)
		for range 10 {
			r.outsize = 30 * int(rates[layer].In(2*interval))
			if got := r.watch(1700 * ms); r.Counts.LateFrames != 0 || !got.steadyOn(layer) {
				t.Fatalf("layer %d: gave up %d times, and saw %+v", layer, r.Counts.LateFrames, got)
			}
		}
	}
}
