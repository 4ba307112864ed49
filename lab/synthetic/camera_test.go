package synthetic

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/lab/encoder"
	"github.com/steadycast/steadycast/lab/record"
	"github.com/steadycast/steadycast/lab/scenario"
)

func usual() *scenario.Camera {
	return &scenario.Camera{
		Layers: []units.Bitrate{300 * units.Kbps, 1200 * units.Kbps}, FPS: 30, FrameSpread: 0.15,
		KeyframeRatio: 4, KeyframeEvery: 10 * time.Second, KeyframesOnRequest: true,
	}
}

// film runs a camera, asking for base keyframes at the given times, and
// returns the frames of each layer.
func film(spec *scenario.Camera, length time.Duration, requests ...time.Duration) (layers [2][]record.Capture) {
	c := New(spec)
	for now := time.Duration(0); now < length; {
		if len(requests) > 0 && requests[0] <= now {
			c.RequestKeyframe(0)
			requests = requests[1:]
		}
		now = c.Advance(now, func(f Frame) { layers[f.Layer] = append(layers[f.Layer], f.Capture(0)) })
	}
	return layers
}

func keyframes(frames []record.Capture) []record.Capture {
	return slices.DeleteFunc(slices.Clone(frames), func(f record.Capture) bool { return !f.Keyframe })
}

func TestTheRateIsNominalHoweverManyKeyframesAreMade(t *testing.T) {
	for name, change := range map[string]func(*scenario.Camera){
		"as usual":             func(*scenario.Camera) {},
		"every other picture":  func(c *scenario.Camera) { c.KeepEvery = []int{2, 1} },
		"two a second":         func(c *scenario.Camera) { c.KeyframeEvery = 500 * time.Millisecond },
		"wildly uneven frames": func(c *scenario.Camera) { c.FrameSpread = 0.6 },
		"a keyframe that takes over a second to pay for": func(c *scenario.Camera) { c.FPS, c.KeyframeRatio = 10, 15 },
	} {
		spec := usual()
		change(spec)
		var total units.Bytes
		for _, f := range film(spec, time.Hour)[0] {
			total += f.Size
		}
		if got := total.Over(time.Hour); math.Abs(float64(got)/float64(spec.Layers[0])-1) > 0.005 {
			t.Errorf("%s: the rate is %v, want %v", name, got, spec.Layers[0])
		}
	}
}

func TestALayerThatLeavesPicturesOutHasKeyframesOfTheSameSizeAndPeriod(t *testing.T) {
	spec := usual()
	spec.KeepEvery = []int{2, 1}
	layers := film(spec, time.Minute)
	for i, f := range layers[0] {
		if same := layers[1][2*i]; f.At != same.At || f.Stamp != same.Stamp {
			t.Fatalf("frame %d is of %v, and every other picture is of %v", i, f.At, same.At)
		}
	}
	last := keyframes(layers[0])[2:]
	if period := last[1].At - last[0].At; last[0].Size != 5000 || period.Round(time.Millisecond) != spec.KeyframeEvery {
		t.Errorf("a keyframe of %d bytes comes every %v", last[0].Size, period)
	}
}

func TestAStillSceneShrinksAllButKeyframes(t *testing.T) {
	spec := usual()
	spec.FrameSpread, spec.Still = 0, []scenario.Still{{At: 2 * time.Second, For: 30 * time.Second, Share: 0.1}}
	for _, f := range film(spec, 40*time.Second)[0] {
		still := f.At >= 2*time.Second && f.At < 32*time.Second
		if small := f.Size <= 125; small != (still && !f.Keyframe) || f.Keyframe && f.Size != 5000 {
			t.Fatalf("at %v: %d bytes, keyframe: %v", f.At, f.Size, f.Keyframe)
		}
	}
}

func TestAKeyframeIsPaidForOverTheNextSecond(t *testing.T) {
	spec := usual()
	spec.FrameSpread = 0
	frames := film(spec, 2*time.Second)[0]
	for frame, want := range map[int]units.Bytes{0: 4 * 1250, 1: 1125, 30: 1125, 31: 1250} {
		if got := frames[frame].Size; got != want {
			t.Errorf("frame %d has %d bytes, want %d", frame, got, want)
		}
	}
}

func TestARequestRestartsThePeriodOfItsLayerAlone(t *testing.T) {
	const asked = 12 * time.Second
	calm, got := film(usual(), 25*time.Second), film(usual(), 25*time.Second, asked)
	keys := slices.DeleteFunc(keyframes(got[0]), func(f record.Capture) bool { return f.At < asked })
	if len(keys) != 2 || keys[0].At-asked > 34*time.Millisecond || keys[1].At-keys[0].At != 10*time.Second {
		t.Errorf("keyframes after the request: %v", keys)
	}
	if !slices.Equal(got[1], calm[1]) {
		t.Error("the request changed another layer")
	}
	deaf := usual()
	deaf.KeyframesOnRequest = false
	if !slices.Equal(film(deaf, 25*time.Second, asked)[0], calm[0]) {
		t.Error("a camera that ignores requests heeded one")
	}
}

func TestFramesFollowTheCamerasClockAndWaitForTheEncoder(t *testing.T) {
	spec := usual()
	spec.Clock, spec.EncodeDelay = scenario.Clock{Offset: -time.Hour, DriftPPM: 1000}, 80*time.Millisecond
	c, digests, frames := New(spec), map[uint32]bool{}, 0
	var first, last Frame
	for now := time.Duration(0); now < 100*time.Second; {
		now = c.Advance(now, func(f Frame) {
			if now-f.At != spec.EncodeDelay {
				t.Fatalf("a frame left %v after its capture", now-f.At)
			}
			if frames++; frames == 1 {
				first = f
			}
			last, digests[record.Digest(f.Data)] = f, true
		})
	}
	if gain := last.Timestamp.Sub(first.Timestamp) - (last.At - first.At); (gain - 100*time.Millisecond).Abs() > time.Millisecond {
		t.Errorf("timestamps gained %v in 100 s at 1000 ppm", gain)
	}
	if len(digests) != frames {
		t.Errorf("%d frames have only %d digests", frames, len(digests))
	}
}

func using(name encoder.Name) *scenario.Camera {
	spec := usual()
	spec.Encoder = name
	return spec
}

func TestARecordingIsScaledToTheLayersAndTheFrameRate(t *testing.T) {
	const length = 5 * time.Minute
	for _, name := range encoder.Names {
		for fps, period := range map[float64]time.Duration{30: time.Second, 15: 10 * time.Second, 60: 2 * time.Second} {
			spec := using(name)
			spec.Layers, spec.FPS, spec.KeyframeEvery = []units.Bitrate{150 * units.Kbps, 2500 * units.Kbps}, fps, period
			for l, frames := range film(spec, length) {
				var total units.Bytes
				for _, f := range frames {
					total += f.Size
				}
				if got := total.Over(length); math.Abs(float64(got)/float64(spec.Layers[l])-1) > 0.05 {
					t.Errorf("%s at %v fps, with a keyframe every %v: the rate is %v, want %v", name, fps, period, got, spec.Layers[l])
				}
			}
		}
	}
}

func TestAReplayFollowsFromTheSeedAndItsOwnLayersRequests(t *testing.T) {
	spec := using("libvpx")
	calm, asked := film(spec, time.Minute), film(spec, time.Minute, 12*time.Second)
	if slices.Equal(calm[0], asked[0]) || !slices.Equal(calm[1], asked[1]) {
		t.Error("a request should change its own layer, and no other")
	}
	spec.Seed++
	if slices.EqualFunc(calm[0], film(spec, time.Minute)[0], func(a, b record.Capture) bool { return a.Size == b.Size }) {
		t.Error("another seed gave the same sizes")
	}
}

func TestChromiumIgnoresARequestWithin300msOfTheLastThatItHeeded(t *testing.T) {
	const ms = time.Millisecond
	for name, want := range map[encoder.Name]int{"chromium": 2, "x264": 3} {
		spec := using(name)
		spec.KeyframeEvery = time.Hour
		if got := keyframes(film(spec, 3*time.Second, 2000*ms, 2200*ms, 2400*ms)[0])[1:]; len(got) != want {
			t.Errorf("%s answered three requests, 200 ms apart, with %d keyframes, want %d", name, len(got), want)
		}
	}
}

func TestARealEncoderSometimesAnswersAFrameLate(t *testing.T) {
	spec := using("libvpx")
	spec.Layers = []units.Bitrate{3500 * units.Kbps}
	var requests []time.Duration
	for s := range 30 {
		requests = append(requests, time.Duration(s+1)*time.Second)
	}
	late := func(f record.Capture) bool { return f.At%time.Second > spec.FrameTime() }
	if got := keyframes(film(spec, 31*time.Second, requests...)[0])[1:]; !slices.ContainsFunc(got, late) || len(got) != len(requests) {
		t.Errorf("the keyframes were %v", got)
	}
}

func TestChromiumAtRestFollowsAKeyframeWithLargerFramesAndThenSkips(t *testing.T) {
	spec := using("chromium")
	spec.Still = []scenario.Still{{For: time.Hour}}
	frames, bursts, longestGap := film(spec, 5*time.Minute)[0], 0, time.Duration(0)
	for i, f := range frames[:len(frames)-10] {
		if f.Keyframe && slices.ContainsFunc(frames[i:i+10], func(next record.Capture) bool { return next.Size > 2*f.Size }) {
			bursts++
		}
		longestGap = max(longestGap, frames[i+1].At-f.At)
	}
	if keys := len(keyframes(frames)); 2*bursts < keys || longestGap < 200*time.Millisecond {
		t.Errorf("%d of %d keyframes were soon followed by a frame of twice the size, and the longest gap was %v", bursts, keys, longestGap)
	}
}
