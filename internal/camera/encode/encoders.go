// Package encode makes a camera's layers of raw pictures. Each layer has an ffmpeg of its own, which is given pictures only while it is wanted.
package encode

import (
	"cmp"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/steadycast/steadycast/client"
	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/camera/age"
	"github.com/steadycast/steadycast/internal/protocol/media"
)

// MaxRate is the most frames a second that are kept: 60 becomes 30, and 50 becomes 25.
const MaxRate = 31

// Settings are those of a camera.Config.
type Settings struct {
	Codec    client.Codec
	High     bool // H.264 is in the High profile, and not the Baseline
	Ladder   Ladder
	Options  func(units.Bitrate) string
	Wanted   func(layer int) bool
	Bitrate  func(layer int) int
	Thin     func() bool
	Deadline age.Deadline
	Log      *slog.Logger
}

// Picture is one that is to be encoded.
type Picture struct {
	Pixels        *Pixels
	Width, Height int
	// Halved says that it has half the width and height of the top layer.
	Halved, Interlaced bool
	// Glanced says that it has only a few pixels, since no layer is to be made of it.
	Glanced   bool
	Stamp     time.Duration // on the source's clock
	Captured  time.Time
	Telemetry client.Telemetry

	share float64 // of the usual bits, that the encoder which is offered it is to spend
	thin  bool    // the uplink has no room for some layer's stated rate
}

// Whole reports whether it has the top layer's size.
func (p Picture) Whole() bool { return !p.Halved && !p.Glanced }

// Encoders is what a camera keeps from one set of layers to the next. The zero encoders is ready to use.
type Encoders struct {
	Cramped Cramped

	keyframeWanted [media.MaxLayers]atomic.Bool
	keyframeAsked  [media.MaxLayers]atomic.Bool
	requests       [media.MaxLayers]atomic.Uint32
	splicers       [media.MaxLayers]splicer
	codec          atomic.Pointer[client.Codec] // once it has been changed
	takeHalves     atomic.Uint32                // a media.LayerSet: see layers.takeHalves
	strides        atomic.Pointer[strides]
	baseAge        atomic.Int64

	mu    sync.Mutex
	stats Stats
}

// Stats is how encoding has gone since it was last asked.
type Stats struct {
	Frames  [media.MaxLayers]int
	Skipped int           // because they came too late or could not be dated, or an encoder was behind
	Delay   time.Duration // the longest, from capture until encoded
}

// RequestKeyframe makes a layer's next frame a keyframe. It never waits.
func (c *Encoders) RequestKeyframe(layer int) {
	c.requests[layer].Add(1)
	c.keyframeAsked[layer].Store(true)
	c.keyframeWanted[layer].Store(true)
}

// KeyframeRequests counts them, for a camera whose layers other Encoders make.
func (c *Encoders) KeyframeRequests(layer int) uint32 { return c.requests[layer].Load() }

// TakeKeyframeRequest reports whether there has been one since the last call. It is for a maker of frames that is no encoder.
func (c *Encoders) TakeKeyframeRequest(layer int) bool { return c.keyframeAsked[layer].Swap(false) }

// ChangeCodec is a client.PublishConfig's OnCodec. Only a Succession heeds it.
func (c *Encoders) ChangeCodec(codec client.Codec) { c.codec.Store(&codec) }

// MadeCodec returns the last that it was changed to, or else the first.
func (c *Encoders) MadeCodec(first client.Codec) client.Codec { return *cmp.Or(c.codec.Load(), &first) }

// TakeStats returns the figures, and starts them anew.
func (c *Encoders) TakeStats() (s Stats) {
	c.count(func(now *Stats) { s, *now = *now, Stats{} })
	return s
}

func (c *Encoders) count(f func(*Stats)) {
	c.mu.Lock()
	defer c.mu.Unlock()
	f(&c.stats)
}

// EncodedAge returns that of the base layer's last frame, as it left its encoder.
func (c *Encoders) EncodedAge() time.Duration { return time.Duration(c.baseAge.Load()) }
