package feed_test

import (
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/control"
	"github.com/steadycast/steadycast/internal/protocol/media"
	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/send/feed"
	"github.com/steadycast/steadycast/lab/netem"
)

// The rig checks each packet: a layer may begin only with a keyframe that is
// later than the last frame.
func TestASwitchWaitsForAKeyframeAndMissesNoFrame(t *testing.T) {
	layer := media.Base
	r := newRig(t, link(20_000*kbps), fixed(&layer))
	r.run(second)
	for _, to := range []media.Layer{top, middle, media.Base, middle, top, media.Base} {
		from, asked := layer, r.keyframes
		r.run(7 * ms) // so that each switch falls elsewhere in a frame's time
		layer, r.asked[to] = to, r.now
		if got := r.watch(400 * ms); !got.steadyOn(from) || r.Demand().Keyframe != to || r.Demand().Urgent {
			t.Errorf("before layer %d's keyframe: saw %+v, with a demand of %+v", to, got, r.Demand())
		}
		got := r.watch(3 * second)
		if span := r.frames[len(r.frames)-1].captured.Sub(r.frames[0].captured); int(span/interval)+1 != len(r.frames) {
			t.Errorf("to layer %d: %d frames in %v", to, len(r.frames), span)
		}
		if !slices.Equal(got.layers, []media.Layer{from, to}) || r.keyframes != asked+1 || r.Demand().Layers != media.LayerSet(0).With(to) {
			t.Errorf("to layer %d: saw %+v after %d keyframes, with a demand of %+v", to, got, r.keyframes-asked, r.Demand())
		}
	}
}

func TestAKeyframeNoLaterThanTheLastFrameIsPassedOver(t *testing.T) {
	layer := media.Base
	r := newRig(t, link(20_000*kbps), fixed(&layer))
	r.run(second)
	layer, r.stopped = top, r.stopped.With(top)
	r.run(200 * ms)
	shown := r.frames[len(r.frames)-1]
	payload := binary.BigEndian.AppendUint64([]byte{byte(top), first | key}, uint64(shown.captured))
	r.source.Tracks[top].Append(r.now, media.Packet{Timestamp: shown.stamp, Captured: shown.captured, First: true, Last: true, Keyframe: true, Payload: payload})
	if got := r.watch(second); !got.steadyOn(media.Base) {
		t.Errorf("saw %+v", got)
	}
}

func TestRepairsGoOnWorkingAfterSequenceNumbersWrap(t *testing.T) {
	t.Parallel()
	layer, lossy := top, link(20_000*kbps)
	lossy.Loss.Rate = 0.005
	r := newRig(t, lossy, fixed(&layer))
	r.run(second)
	if got := r.watch(200 * second); !got.steadyOn(top) || r.keyframes != 1 || r.Counts.BadReports != 0 || r.seq < 70_000 {
		t.Errorf("saw %+v in %d packets, with %d keyframes and counts of %+v", got, r.seq, r.keyframes, *r.Counts)
	}
}

func TestPlainViewersGetWhatTheirTermsAllow(t *testing.T) {
	for _, tc := range []struct {
		rule    string
		loss    float64
		options []option
		want    media.Layer
	}{
		{"with everything, the best layer", 0.01, nil, top},
		{"without RTX, padding goes between frames", 0, []option{withoutRTX}, top},
		{"without RTX, a repair is the packet itself, and padding needs them too", 0.01, []option{withoutRTX}, top},
		{"without reports nothing is proved, but NACKs are answered", 0.01, []option{withoutTransportCC}, media.Base},
		{"with neither, too", 0.01, []option{withoutRTX, withoutTransportCC}, media.Base},
	} {
		t.Run(tc.rule, func(t *testing.T) {
			t.Parallel()
			spec := link(8000 * kbps)
			spec.Loss.Rate = tc.loss
			r := newRig(t, spec, tc.options...)
			r.run(30 * second)
			if got := r.watch(20 * second); !got.steadyOn(tc.want) || r.Counts.LateFrames != 0 || tc.want == media.Base && r.Counts.Padding != 0 {
				t.Errorf("saw %+v with counts of %+v, want layer %d", got, *r.Counts, tc.want)
			}
		})
	}
}

func TestACameraThatRestartsKeepsItsViewersTimeline(t *testing.T) {
	for _, jump := range []time.Duration{-time.Hour, -second, time.Hour} {
		layer := media.Base
		r := newRig(t, link(8000*kbps), fixed(&layer))
		r.run(2 * second)
		before := r.frames[len(r.frames)-1]
		r.restart(r.now, r.stamp(r.now).Add(jump))
		got := r.watch(3 * second)
		if len(r.frames) == 0 || got.frozen > 600*ms {
			t.Fatalf("a jump of %v: saw %+v", jump, got)
		}
		after := r.frames[len(r.frames)-1]
		if slip := after.stamp.Sub(before.stamp) - after.captured.Sub(before.captured); slip.Abs() > ms {
			t.Errorf("a jump of %v: timestamps slipped by %v", jump, slip)
		}
		r.tell(control.Ping{Sent: control.StampAt(r.now)}.Append(nil))
		truth := after.stamp.Add(r.now.Sub(after.captured))
		r.run(2 * oneWay)
		if over := r.pongs[len(r.pongs)-1].Clock.Sub(truth); over < 0 || over > ms {
			t.Errorf("a jump of %v: the clock in a Pong is %v ahead of the frames'", jump, over)
		}
	}
}

// The rig checks that nothing sent is past the deadline.
func TestARelayThatStallsSkipsToAKeyframe(t *testing.T) {
	layer := media.Base
	r := newRig(t, link(8000*kbps), fixed(&layer))
	r.run(2 * second)
	r.stall(450 * ms)
	if got := r.watch(2 * second); !got.steadyOn(media.Base) || !r.frames[0].keyframe || r.Counts.LateFrames != 1 {
		t.Errorf("saw %+v from %+v, with counts of %+v", got, r.frames[0], *r.Counts)
	}
}

func TestAnOutageIsNotFilledAndThePictureComesBack(t *testing.T) {
	layer, spec := middle, link(8000*kbps)
	spec.Outages = []netem.Outage{{At: 6 * second, For: 5 * second}}
	r := newRig(t, spec, fixed(&layer))
	r.run(6 * second)
	sent, keyframes := r.sent, r.keyframes
	r.run(4 * second)
	if rate := (r.sent - sent).Over(4 * second); rate > 20*kbps || r.keyframes > keyframes {
		t.Errorf("sent %v into the outage, and asked for %d keyframes", rate, r.keyframes-keyframes)
	}
	if got := r.watch(5 * second); got.frozen > 2*second {
		t.Errorf("afterwards, saw %+v", got)
	}
}

func TestOneFeedTakesOverFromAnotherBetweenTwoFrames(t *testing.T) {
	layer := middle
	old, heir := newRig(t, link(8000*kbps), fixed(&layer)), newRig(t, link(8000*kbps), fixed(&layer))
	old.run(2 * second)
	old.StopBeforeKeyframe(true)
	old.run(100 * ms)
	l, keyframe, stopped := old.StoppedBefore()
	last := old.frames[len(old.frames)-1]
	if !stopped || l != middle || (keyframe.Sub(last.stamp)-interval).Abs() > ms {
		t.Fatalf("stopped = %v, on layer %d, %v after its last frame", stopped, l, keyframe.Sub(last.stamp))
	}

	heir.stall(last.captured.Add(ms).Sub(heir.now))
	heir.request(heir.now, middle)
	heir.stall(100 * ms)
	heir.StartAt(heir.now, l, keyframe)
	if got := heir.watch(second); !got.steadyOn(middle) || heir.frames[0].stamp != keyframe || heir.keyframes != 0 {
		t.Errorf("saw %+v from %+v, after asking for %d keyframes", got, heir.frames[0], heir.keyframes)
	}
	if got := old.watch(second); len(got.layers) != 0 {
		t.Errorf("the old feed went on with %+v", got)
	}
}

func TestTheLayerFollowsTheLink(t *testing.T) {
	fall := func(to units.Bitrate) netem.Spec { return link(6000*kbps, netem.Step{At: 20 * second, Capacity: to}) }
	with := func(spec netem.Spec, change func(*netem.Spec)) netem.Spec { change(&spec); return spec }
	policed := func(s *netem.Spec) { s.Queue = netem.Queue{Kind: netem.Policer, Size: 300 * ms} }
	for _, tc := range []struct {
		rule string
		link netem.Spec
		want media.Layer
	}{
		{"probes never freeze a link that only just carries the base", link(350 * kbps), media.Base},
		{"a layer that fits but takes over 85% is forbidden", link(1350 * kbps), media.Base},
		{"one within 85% is required", link(1550 * kbps), middle},
		{"the same just under the top", link(4000 * kbps), middle},
		{"and just over it", link(4450 * kbps), top},
		{"a fall that overflows nothing is found", fall(3900 * kbps), middle},
		{"a collapse is followed to the base", fall(450 * kbps), media.Base},
		{"a recovery is found", link(450*kbps, netem.Step{At: 20 * second, Capacity: 6000 * kbps}), top},
		{"jitter is not congestion", with(link(6000*kbps), func(s *netem.Spec) { s.Jitter, s.Batch = 5*ms, 8*ms }), top},
		{"a policer's bucket is not room", with(link(3000*kbps), policed), middle},
		{"others' traffic is not room", with(link(5000*kbps), func(s *netem.Spec) { s.Cross = []netem.Cross{{Kind: netem.CBR, Rate: 2000 * kbps}} }), middle},
	} {
		t.Run(tc.rule, func(t *testing.T) {
			t.Parallel()
			r := newRig(t, tc.link)
			r.run(49 * second)
			if got := r.watch(40 * second); !got.steadyOn(tc.want) {
				t.Errorf("saw %+v, want layer %d throughout", got, tc.want)
			}
		})
	}
}

func TestTheLayerFollowsTheCameraAndTheViewersWish(t *testing.T) {
	t.Parallel()
	r := newRig(t, link(20_000*kbps))
	wish := func(l media.Layer) { r.tell(control.AppendJSON(nil, control.KindWish, control.Wish{Cap: l})) }
	for _, step := range []struct {
		rule string
		do   func()
		in   time.Duration
		want media.Layer
		why  control.Why
	}{
		{"the best at first", func() {}, 15 * second, top, control.Best},
		{"a layer that stops is left", func() { r.stopped = r.stopped.With(top) }, 2 * second, middle, control.CameraLink},
		{"and taken again", func() { r.stopped = 0 }, 29 * second, top, control.Best},
		{"a wish is met at once", func() { wish(media.Base) }, second, media.Base, control.Capped},
		{"and can be taken back", func() { wish(top) }, 29 * second, top, control.Best},
	} {
		step.do()
		r.run(step.in)
		if got := r.watch(second); !got.steadyOn(step.want) || r.Status().Why != step.why {
			t.Errorf("%s: saw %+v (%v), want layer %d (%v)", step.rule, got, r.Status().Why, step.want, step.why)
		}
	}
}

func TestAViewerThatCannotDecodeTheCameraIsToldSoAndSentNothing(t *testing.T) {
	r := newRig(t, link(5000*kbps), func(c *feed.Config) {
		c.Terms.Formats = [media.Codecs]session.Format{media.H264: {Media: 102}}
	})
	if r.run(3 * second); r.Counts.Packets > 0 || r.Status().Why != control.NoCodec || r.Demand().Keyframe != media.NoLayer {
		t.Errorf("sent %+v, since %v, and asked for %+v", r.Counts, r.Status().Why, r.Demand())
	}
}

func TestALayerThatOutgrowsTheLinkIsLeft(t *testing.T) {
	t.Parallel()
	r := newRig(t, link(1800*kbps))
	for _, step := range []struct {
		swollen float64
		want    media.Layer
	}{{0, middle}, {0.35, media.Base}, {0, middle}} { // 1.62 Mbps still gets through, but is over 85%
		r.swollen = step.swollen
		r.run(30 * second)
		if got := r.watch(10 * second); !got.steadyOn(step.want) {
			t.Errorf("%v over its rate: saw %+v, want layer %d", step.swollen, got, step.want)
		}
	}
}
