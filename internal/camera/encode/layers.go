package encode

import (
	"context"
	"math"
	"sync"
	"time"

	"github.com/steadycast/steadycast/client"
	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/camera/ffmpeg"
	"github.com/steadycast/steadycast/internal/protocol/media"
)

// Layers is an encoder for each layer, made for pictures of one size and rate. One that is not wanted is given
// no pictures. It goes on running, which costs only memory, so that a viewer who climbs to it waits for no process.
type Layers struct {
	camera        *Encoders
	settings      Settings
	ladder        Ladder
	width, height int
	rate          float64 // of the pictures
	encoders      []*layerEncoder
	thin          thinning
	strides       strides
	enlarged      Buffers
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

// StartLayers starts the encoders of a ladder, whose bitrates may be lower than the camera's.
func (c *Encoders) StartLayers(ctx context.Context, s Settings, ladder Ladder, width, height int, rate float64, write func(client.Frame)) *Layers {
	keepEvery := math.Ceil(rate / MaxRate)
	l := &Layers{camera: c, settings: s, ladder: ladder, width: width, height: height, rate: rate}
	rate /= keepEvery
	l.thin = thinning{every: int(keepEvery), interval: time.Duration(float64(time.Second) / rate)}
	l.rush.interval = l.thin.interval
	c.baseAge.Store(0)
	ctx, l.stop = context.WithCancel(ctx)
	for n, layer := range ladder {
		stride := layer.Stride(width, height, rate)
		e := &layerEncoder{
			encoder: encoder{
				codec: s.Codec, options: s.Options, live: true, high: s.High, Layer: layer, width: width, height: height,
				rate: rate / float64(stride), stride: stride, in: make(chan Picture, 1), keyframeWanted: &c.keyframeWanted[n],
				refines: s.Thin != nil && s.Options == nil && Trims(s.Codec),
			},
			thin:      thinning{every: stride, interval: time.Duration(stride) * l.thin.interval},
			overshoot: overshoot{bitrate: layer.Bitrate},
		}
		e.out = func(f client.Frame) {
			f.Layer, f.Codec = n, s.Codec
			e.overshoot.add(units.Bytes(len(f.Data)))
			c.Splice(e, f, write)
		}
		l.encoders, l.strides[n] = append(l.encoders, e), thinning{every: l.thin.every * stride, interval: e.thin.interval}
		l.running.Go(func() { ffmpeg.KeepRunning(ctx, s.Log.With("encoder", n), func() error { return e.run(ctx) }) })
	}
	return l
}

// Close ends the encoders.
func (l *Layers) Close() {
	l.camera.takeHalves.Store(0)
	l.camera.strides.Store(nil)
	l.stop()
	l.running.Wait()
	for n, e := range l.encoders {
		e.drop()
		l.camera.splicers[n].forget(e)
	}
}

// Offer gives a picture of a size that suits them to the encoders that are wanted, if it is live.
func (l *Layers) Offer(p Picture, live bool) {
	if p.Glanced {
		l.glanced()
		return
	}
	if !l.thin.keeps(p.Stamp) {
		return
	}
	age := time.Since(p.Captured)
	live = live && (age <= media.Deadline || !l.settings.Deadline.TooOld(age))
	if width, height := l.width>>p.halvings(), l.height>>p.halvings(); live && (p.Width != width || p.Height != height) {
		large := l.enlarged.Free(width * height * 3 / 2)
		enlarge(large.I420, width, height, p.Pixels.I420, p.Width, p.Height)
		p.Pixels = large
	}
	l.camera.takeHalves.Store(uint32(l.takeHalves(p)))
	l.camera.strides.Store(&l.strides)
	rushes, began := l.rush.has(age, l.settings.Deadline.Delayed()), time.Now()
	p.thin = l.settings.Thin != nil && l.settings.Thin()
	for n, e := range l.encoders {
		p.share = l.settings.share(n, e.Bitrate)
		switch due := e.thin.keeps(p.Stamp); { // wanted or not, so that layers of one frame rate have the same pictures
		case !l.camera.IsWanted(l.settings, n):
			e.keyframeWanted.Store(true) // nobody has what its next frame would be built on
		case !due || p.halvings() > e.halvings(): // it was not yet wanted when that was decoded
		case !live || !e.take(p, rushes):
			l.camera.count(func(s *Stats) { s.Skipped++ })
		}
	}
	l.rush.waited = time.Since(began)
}

// takeHalves returns the layers that lose nothing if the decoder halves such a picture. An interlaced one would lose half its lines again.
func (l *Layers) takeHalves(p Picture) (set media.LayerSet) {
	for n := range media.Layer(media.MaxLayers) {
		if !p.Interlaced && (int(n) >= len(l.encoders) || l.encoders[n].halvings() > 0) {
			set = set.With(n)
		}
	}
	return set
}

// TakesHalves reports whether every layer that is wanted can be made of a halved picture.
func (c *Encoders) TakesHalves(s Settings) bool {
	takeHalves := media.LayerSet(c.takeHalves.Load())
	for n := range s.Ladder {
		if !takeHalves.Has(media.Layer(n)) && c.IsWanted(s, n) {
			return false
		}
	}
	return takeHalves != 0
}

// take reports whether the encoder was given the picture. It waits a moment for room if the picture is of a backlog.
func (e *layerEncoder) take(p Picture, backlog bool) bool {
	if !e.overshoot.admits(e.thin.interval, p.share) {
		return false
	}
	return e.offer(p) || backlog && e.offerLate(p)
}

// IsWanted reports whether a layer is to be encoded now.
func (c *Encoders) IsWanted(s Settings, layer int) bool {
	return (s.Wanted == nil || s.Wanted(layer)) && !c.Cramped.sheds(time.Now(), layer, len(s.Ladder))
}

// made counts a frame that is about to be written.
func (c *Encoders) made(f client.Frame) {
	age := time.Since(f.Captured)
	if media.Layer(f.Layer) == media.Base {
		c.baseAge.Store(int64(age))
	}
	c.count(func(s *Stats) { s.Frames[f.Layer], s.Delay = s.Frames[f.Layer]+1, max(s.Delay, age) })
}

// thinning keeps one picture in so many, and more if the source has slowed down.
type thinning struct {
	every    int
	interval time.Duration // that the encoders are made for

	kept   time.Duration // the last one's timestamp
	toSkip int
}

func (t *thinning) keeps(stamp time.Duration) bool {
	if t.toSkip > 0 && float64(stamp-t.kept)*RateMargin < float64(t.interval) {
		t.toSkip--
		return false
	}
	t.kept, t.toSkip = stamp, t.every-1
	return true
}
