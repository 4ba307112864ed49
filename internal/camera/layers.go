package camera

import (
	"context"
	"math"
	"sync"
	"time"

	"github.com/steadycast/steadycast/client"
	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/media"
)

// layers is an encoder for each layer, made for pictures of one size and rate. One that is not wanted is given
// no pictures. It goes on running, which costs only memory, so that a viewer who climbs to it waits for no process.
type layers struct {
	camera        *Camera
	width, height int
	encoders      []*layerEncoder
	thin          thinning
	enlarged      buffers
	rush          rush
	stop          context.CancelFunc
	running       sync.WaitGroup
}

// layerEncoder is an encoder, and what chooses its pictures from those that the camera keeps.
type layerEncoder struct {
	encoder
	thin      thinning
	overshoot overshoot
}

// startLayers starts the encoders of a ladder, which may leave out the camera's top layer.
func (c *Camera) startLayers(ctx context.Context, ladder Ladder, width, height int, rate float64, write func(client.Frame)) *layers {
	keepEvery := math.Ceil(rate / maxRate)
	rate /= keepEvery
	l := &layers{camera: c, width: width, height: height, thin: thinning{every: int(keepEvery), interval: time.Duration(float64(time.Second) / rate)}}
	l.rush.interval = l.thin.interval
	ctx, l.stop = context.WithCancel(ctx)
	for n, layer := range ladder {
		stride := layer.stride(width, height, rate)
		e := &layerEncoder{
			encoder: encoder{
				codec: c.Codec, options: c.Options, live: true, Layer: layer, width: width, height: height,
				rate: rate / float64(stride), stride: stride, in: make(chan picture, 1), keyframeWanted: &c.keyframeWanted[n],
			},
			thin:      thinning{every: stride, interval: time.Duration(stride) * l.thin.interval},
			overshoot: overshoot{bitrate: layer.bitrate},
		}
		e.out = func(f client.Frame) {
			f.Layer = n
			e.overshoot.add(units.Bytes(len(f.Data)))
			c.made(f)
			write(f)
		}
		l.encoders = append(l.encoders, e)
		l.running.Go(func() { keepRunning(ctx, c.Log.With("encoder", n), func() error { return e.run(ctx) }) })
	}
	return l
}

func (l *layers) close() {
	l.camera.takeHalves.Store(0)
	l.stop()
	l.running.Wait()
	for _, e := range l.encoders {
		e.drop()
	}
}

// offer gives a picture of a size that suits them to the encoders that are wanted, if it is live.
func (l *layers) offer(p picture, live bool) {
	if !l.thin.keeps(p.stamp) {
		return
	}
	age := time.Since(p.captured)
	live = live && (age <= media.Deadline || !l.camera.tooOld(age))
	if width, height := l.width>>p.halvings(), l.height>>p.halvings(); live && (p.width != width || p.height != height) {
		large := l.enlarged.free(width * height * 3 / 2)
		enlarge(large.i420, width, height, p.pixels.i420, p.width, p.height)
		p.pixels = large
	}
	l.camera.takeHalves.Store(uint32(l.takeHalves(p)))
	rushes, began := l.rush.has(age, l.camera.grace() > 0), time.Now()
	for n, e := range l.encoders {
		switch due := e.thin.keeps(p.stamp); { // wanted or not, so that layers of one frame rate have the same pictures
		case !l.camera.wants(n):
			e.keyframeWanted.Store(true) // nobody has what its next frame would be built on
		case !due || p.halvings() > e.halvings(): // it was not yet wanted when that was decoded
		case !live || !e.take(p, rushes):
			l.camera.count(func(s *Stats) { s.Skipped++ })
		}
	}
	l.rush.waited = time.Since(began)
}

// takeHalves returns the layers that lose nothing if the decoder halves such a picture. An interlaced one would lose half its lines again.
func (l *layers) takeHalves(p picture) (set media.LayerSet) {
	for n := range media.Layer(media.MaxLayers) {
		if !p.interlaced && (int(n) >= len(l.encoders) || l.encoders[n].halvings() > 0) {
			set = set.With(n)
		}
	}
	return set
}

// halfSuffices reports whether every layer that is wanted can be made of a halved picture.
func (c *Camera) halfSuffices() bool {
	takeHalves := media.LayerSet(c.takeHalves.Load())
	for n := range c.Ladder {
		if !takeHalves.Has(media.Layer(n)) && c.wants(n) {
			return false
		}
	}
	return takeHalves != 0
}

// take reports whether the encoder was given the picture. It waits a moment for room if the picture is of a backlog.
func (e *layerEncoder) take(p picture, backlog bool) bool {
	if !e.overshoot.admits(e.thin.interval) {
		return false
	}
	return e.offer(p) || backlog && e.offerLate(p)
}

func (c *Camera) wants(layer int) bool {
	return (c.Wanted == nil || c.Wanted(layer)) && !c.cramped.sheds(time.Now(), layer, len(c.Ladder))
}

// made counts a frame that is about to be written.
func (c *Camera) made(f client.Frame) {
	age := time.Since(f.Captured)
	if media.Layer(f.Layer) == media.Base {
		c.baseAge.Store(int64(age))
	}
	c.count(func(s *Stats) { s.Frames[f.Layer], s.Delay = s.Frames[f.Layer]+1, max(s.Delay, age) })
}
