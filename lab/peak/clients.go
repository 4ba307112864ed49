//go:build linux

package main

import (
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/clients/publisher"
	steered "github.com/steadycast/steadycast/internal/clients/viewer"
	"github.com/steadycast/steadycast/internal/protocol/media"
	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/transport"
	"github.com/steadycast/steadycast/lab/record"
	"github.com/steadycast/steadycast/lab/scenario"
	"github.com/steadycast/steadycast/lab/synthetic"
)

const sampleEvery = 250 * time.Millisecond

// sample notes where a client's lines are, if it is time to, and returns when it next will be.
func (f *fleet) sample(now units.Instant, s *story, lines func() (active, standby session.Address)) units.Instant {
	at := f.since(now)
	if n := len(s.places); n > 0 && at < s.places[n-1].at+sampleEvery {
		return now.Add(s.places[n-1].at + sampleEvery - at)
	}
	active, standby := lines()
	s.places = append(s.places, place{at, slices.Index(f.relays, active), slices.Index(f.relays, standby)})
	return now.Add(sampleEvery)
}

// camera is a synthetic encoder and a real publisher. It remembers its frames, for its viewers to check theirs by.
type camera struct {
	*publisher.Publisher
	fleet   *fleet
	spec    *scenario.Camera
	encoder *synthetic.Camera
	story   story
	counts  [media.MaxLayers]int

	mu     sync.Mutex
	frames map[frameKey]original
}

type frameKey struct {
	stamp  media.Timestamp
	digest uint32
}

func keyOf(f media.Frame) frameKey { return frameKey{f.Timestamp, record.Digest(f.Data)} }

func newCamera(f *fleet, spec *scenario.Camera) *camera {
	return &camera{fleet: f, spec: spec, encoder: synthetic.New(spec), frames: map[frameKey]original{}}
}

func (c *camera) begin(shell session.Shell) session.Machine {
	c.encoder.Advance(transport.Now().Sub(c.fleet.start), func(synthetic.Frame) {}) // from before it was switched on
	c.Publisher = publisher.New(publisher.Config{
		Camera: c.spec.Name, Codec: media.VP8, Layers: len(c.spec.Layers), Rates: c.spec.Layers, Relays: c.fleet.relays,
		RequestKeyframe: c.encoder.RequestKeyframe, MayRest: c.spec.MayRest(), Rand: rand.New(rand.NewPCG(c.spec.Seed, 0)),
	}, shell)
	return c
}

func (c *camera) Advance(now units.Instant) units.Instant {
	start := c.fleet.start
	next := c.encoder.Advance(now.Sub(start), func(f synthetic.Frame) {
		f.Captured = start.Add(f.At)
		c.counts[f.Layer]++
		c.mu.Lock()
		c.frames[keyOf(f.Frame)] = original{c.fleet.since(f.Captured), f.Layer, c.counts[f.Layer], f.Keyframe}
		c.mu.Unlock()
		c.WriteFrame(now, f.Frame)
	})
	return min(start.Add(next), c.Publisher.Advance(now), c.fleet.sample(now, &c.story, func() (_, _ session.Address) {
		stats := c.Stats()
		return stats.Relay, stats.Standby
	}))
}

func (c *camera) find(f media.Frame) (o original, found bool) {
	key := keyOf(f)
	c.mu.Lock()
	defer c.mu.Unlock()
	o, found = c.frames[key]
	return o, found
}

// viewer is a real one, whose every frame is checked.
type viewer struct {
	*steered.Viewer
	fleet  *fleet
	spec   *scenario.Viewer
	camera *camera
	story  story
}

func (v *viewer) begin(shell session.Shell) session.Machine {
	v.Viewer = steered.New(steered.Config{
		Camera: v.camera.spec.Name, Relays: v.fleet.relays, Rand: rand.New(rand.NewPCG(v.spec.Seed, 0)),
		Deliver: func(now units.Instant, f media.Frame, _ steered.Source) bool {
			if o, found := v.camera.find(f); found {
				v.story.show(v.fleet.since(now), o)
			} else {
				v.story.wrong++
			}
			return true
		},
	}, shell)
	return v
}

func (v *viewer) Advance(now units.Instant) units.Instant {
	return min(v.Viewer.Advance(now), v.fleet.sample(now, &v.story, func() (_, _ session.Address) {
		stats := v.Stats()
		return stats.Relay, stats.Standby
	}))
}
