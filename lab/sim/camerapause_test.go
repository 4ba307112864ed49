package sim

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/clients/publisher"
	"github.com/steadycast/steadycast/internal/protocol/media"
	"github.com/steadycast/steadycast/lab/synthetic"
	"github.com/steadycast/steadycast/lab/vtime"
)

// filmWithPauses starts the first camera, whose source has no pictures at some times. Each layer takes its own time to encode.
func (s *story) filmWithPauses(encoding [media.MaxLayers]time.Duration, paused func(at time.Duration) bool) {
	h, spec := s.hosts[0], &s.scenario.Cameras[0]
	encoder := synthetic.New(spec)
	machine := publisher.New(publisher.Config{
		Camera: spec.Name, Codec: media.VP8, Layers: len(spec.Layers), Rates: spec.Declared(), Relays: slices.Clone(s.addresses),
		RequestKeyframe: encoder.RequestKeyframe, MayRest: spec.MayRest(), Pause: encoder.Pause, Rand: rand.New(rand.NewPCG(spec.Seed, 0)),
	}, h)
	h.machine = machine
	var shutter *vtime.Timer
	shutter = h.Timer(func() {
		shutter.Set(encoder.Advance(h.Now(), func(f synthetic.Frame) {
			if paused(f.At) {
				if f.Keyframe {
					encoder.RequestKeyframe(f.Layer)
				}
				return
			}
			f.Data = slices.Clone(f.Data)
			h.Post(h.Island, f.At+encoding[f.Layer], vtime.Func(func() {
				s.sink.Capture(f.Capture(0))
				f.Captured = h.instant(f.At)
				machine.WriteFrame(h.now(), f.Frame)
				h.touch()
			}))
		}))
	})
	shutter.Set(h.Now())
}

func TestACamerasPauseCostsNoViewerItsLayer(t *testing.T) {
	t.Parallel()
	const ms, settled, every, end = time.Millisecond, 20 * time.Second, 7110 * time.Millisecond, 90 * time.Second
	for name, encoding := range map[string][media.MaxLayers]time.Duration{
		"the top layer is encoded first": {30 * ms, 50 * ms, 10 * ms},
		"the base is encoded first":      {10 * ms, 50 * ms, 40 * ms},
	} {
		for seed, pause := range []time.Duration{400 * ms, 520 * ms, time.Second, 2500 * ms} {
			s := newStory(t, uint64(seed), `
duration: 2m
relays: 1
links:
  mast: {capacity: 10Mbps, delay: 15ms}
  thin: {capacity: 2Mbps, delay: 25ms}
  wide: {capacity: 20Mbps, delay: 25ms}
cameras:
  - {name: drone, path: [mast], keep_every: [2, 2, 1], declares_layers: true}
viewers:
  - {name: thin, path: [thin], watch: {cameras: drone}}
  - {name: wide, path: [wide], watch: {cameras: drone}}
`)
			s.filmWithPauses(encoding, func(at time.Duration) bool { return at > settled && at%every > every-pause })
			s.until(end)
			for viewer, layer := range []int{1, 2} {
				var others []time.Duration
				for _, f := range s.shown[viewer] {
					if f.at > settled && f.of.Layer != layer {
						others = append(others, f.at.Round(ms))
					}
				}
				if len(others) > 0 {
					t.Errorf("%s, pauses of %v: the viewer of layer %d had %d frames of others, from %v", name, pause, layer, len(others), others[0])
				}
				if gap := s.longestGap(viewer, settled); gap > pause+200*ms {
					t.Errorf("%s, pauses of %v: the viewer of layer %d was frozen for %v", name, pause, layer, gap)
				}
			}
		}
	}
}
