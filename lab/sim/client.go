package sim

import (
	"math/rand/v2"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/clients/playout"
	"github.com/steadycast/steadycast/internal/clients/publisher"
	"github.com/steadycast/steadycast/internal/clients/viewer"
	"github.com/steadycast/steadycast/internal/protocol/media"
	"github.com/steadycast/steadycast/internal/send/upload"
	"github.com/steadycast/steadycast/lab/record"
	"github.com/steadycast/steadycast/lab/scenario"
	"github.com/steadycast/steadycast/lab/synthetic"
	"github.com/steadycast/steadycast/lab/vtime"
)

// startCamera runs an encoder and a publisher on a host.
func startCamera(h *host, spec *scenario.Camera) {
	encoder, random := synthetic.New(spec), rand.New(rand.NewPCG(spec.Seed, 0))
	encoder.Behind = h.sim.Behind[spec.Group]
	config := publisher.Config{
		Camera: spec.Name, Codec: media.VP8, Layers: len(spec.Layers), Rates: spec.Declared(), Relays: h.sim.nearest(&spec.Client, camerasStart),
		RequestKeyframe: encoder.RequestKeyframe, MayRest: spec.MayRest(), Pause: encoder.Pause, Rand: random,
	}
	if spec.AdaptsRate {
		config.SetRate = encoder.SetRate
	}
	machine := publisher.New(config, h)
	if top := len(spec.Layers) - 1; spec.Passed {
		keyframe := spec.Layers[top].In(time.Duration(spec.KeyframeRatio / spec.FPS * float64(time.Second)))
		machine.State(media.Layer(top), upload.Stated{Rate: spec.Layers[top], Keyframe: keyframe, Periodic: spec.KeyframeEvery <= 2*time.Second})
	}
	h.machine, h.sim.clients.cameras = machine, append(h.sim.clients.cameras, machine)
	h.timer.Set(camerasStart + time.Duration(random.Int64N(int64(-camerasStart/4))))

	write := func(f synthetic.Frame) {
		h.sim.sink.Capture(f.Capture(h.index))
		f.Captured = h.instant(f.At)
		machine.WriteFrame(h.now(), f.Frame)
		h.touch()
	}
	var shutter *vtime.Timer
	shutter = h.Timer(func() { shutter.Set(encoder.Advance(h.Now(), write)) })
	shutter.Set(0)
}

// startViewer has a viewer on a host join, hop, rebind and leave.
func startViewer(h *host, spec *scenario.Viewer) {
	if len(spec.Watches) == 0 {
		return
	}
	m := h.sim
	h.idle = map[*host]idle{}
	cameraOf := func(w scenario.Watch) string { return m.scenario.Cameras[w.Camera].Name }
	var lead time.Duration
	if m.Screen != nil {
		lead = m.Screen.Lead
	}
	var machine *viewer.Viewer
	machine = viewer.New(viewer.Config{
		Camera: cameraOf(spec.Watches[0]), Relays: m.nearest(&spec.Client, spec.Watches[0].At), ReportsPerSecond: spec.ReportsPerSecond,
		Lead: lead, Scatter: m.scenario.ByName(), Delay: spec.Deadline, Rand: rand.New(rand.NewPCG(spec.Seed, 0)),
		Deliver: func(now units.Instant, frame media.Frame, from viewer.Source) bool {
			m.sink.Deliver(record.Delivery{
				At: h.Now(), Viewer: h.index, Relay: m.byAddress[from.Relay].index, Session: uint64(from.Session),
				Stamp: uint32(frame.Timestamp), Size: units.Bytes(len(frame.Data)), Digest: record.Digest(frame.Data),
			})
			switch {
			case m.Screen == nil:
			case playout.Fresh(now.Add(m.Screen.Lead), frame.Captured, frame.Grace):
				m.Screen.Drawn(h.Now(), h.index)
			default:
				machine.TooLateToShow(now, m.Screen.Lead)
			}
			return true
		},
	}, h)
	m.clients.viewers = append(m.clients.viewers, machine)
	at := func(when time.Duration, f func()) { h.Post(h.Island, when, vtime.Func(f)) }
	for i, watch := range spec.Watches {
		at(watch.At, func() {
			m.sink.Watch(record.Watch{At: watch.At, Viewer: h.index, Camera: watch.Camera})
			if h.machine = machine; i > 0 {
				h.hopped = true
				machine.Hop(h.now(), cameraOf(watch))
			}
			h.touch()
		})
	}
	for _, rebind := range spec.Rebinds {
		at(rebind.At, func() { h.address = rebind.Address })
	}
	at(spec.Leave, func() {
		m.sink.Watch(record.Watch{At: spec.Leave, Viewer: h.index, Camera: record.NoCamera})
		machine.Close()
		h.machine = nil
	})
}
