// Package footage is a camera that needs no encoder: it loops a short clip
// that was encoded beforehand, for the demo and for tests.
//
// A recording cannot make a keyframe on request. So a layer may be recorded
// several times over, with its keyframes in different places, and a request is
// met by changing to the take whose keyframe comes next.
package footage

import (
	"embed"
	"fmt"
	"sync"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/media"
)

//go:generate go run ./render pipeline

// Every clip is a loop of this many frames, this far apart.
const (
	Frames        = 180
	FrameInterval = time.Second / 30
)

// Format is how one layer is recorded.
type Format struct {
	Width, Height int
	Rate          units.Bitrate
	Period        int // frames from one keyframe of a take to its next
	Takes         int // their keyframes are evenly staggered
}

// Formats lists the layers from Base upward. Base is what a viewer with no
// picture waits for, and is cheap to store, so it answers a request within
// 200 ms. The others have one take, and a keyframe every 600 ms.
var Formats = [media.MaxLayers]Format{
	{320, 180, 300 * units.Kbps, 30, 5},
	{640, 360, 1200 * units.Kbps, 18, 1},
	{1280, 720, 3500 * units.Kbps, 18, 1},
}

// start returns the frame of the loop on which a take begins, with a keyframe.
func (f Format) start(take int) int { return take * f.Period / f.Takes }

// Clip is a loop in three layers. It is never written to, so any number of
// cameras may share one.
type Clip struct {
	Codec media.Codec
	takes [media.MaxLayers][]take
}

// take is one encoding of the whole loop, from the frame on which it begins.
type take [][]byte

//go:embed pipeline
var recorded embed.FS

// Pipeline returns a drone's pass along a cracked pipeline, in VP8.
var Pipeline = sync.OnceValue(func() *Clip {
	clip := &Clip{Codec: media.VP8}
	for layer, format := range Formats {
		for n := range format.Takes {
			file, err := recorded.ReadFile("pipeline/" + takeName(layer, n))
			if err != nil {
				panic("footage: run go generate: " + err.Error())
			}
			clip.takes[layer] = append(clip.takes[layer], splitIVF(file))
		}
	}
	return clip
})

func takeName(layer, take int) string { return fmt.Sprintf("layer%d-take%d.ivf", layer, take) }

// Camera plays a Clip. One goroutine may call Next while others request keyframes.
type Camera struct {
	clip  *Clip
	frame int                  // of the loop, to be played next
	take  [media.MaxLayers]int // being played

	mu     sync.Mutex
	wanted media.LayerSet
}

// Camera returns a camera that starts the given share of the way through the
// loop, rounded down to a frame at which every layer has a keyframe.
func (c *Clip) Camera(phase float64) *Camera {
	top := Formats[media.MaxLayers-1]
	camera := &Camera{clip: c, frame: int(phase*Frames) / top.Period * top.Period % Frames}
	for layer := range media.Layer(media.MaxLayers) {
		camera.RequestKeyframe(layer)
	}
	return camera
}

// RequestKeyframe asks for a layer's next keyframe to come as soon as it can.
func (c *Camera) RequestKeyframe(layer media.Layer) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.wanted = c.wanted.With(layer)
}

// Next returns the next picture on each layer. The caller calls it every
// FrameInterval, fills in the times, and must not write to the Data.
func (c *Camera) Next() (frames [media.MaxLayers]media.Frame) {
	c.mu.Lock()
	defer c.mu.Unlock()
	var unmet media.LayerSet
	for l, format := range Formats {
		layer := media.Layer(l)
		position := func(take int) int { return (c.frame - format.start(take) + Frames) % Frames }
		keyframe := func(take int) bool { return position(take)%format.Period == 0 }
		if c.wanted.Has(layer) {
			for take := range format.Takes {
				if keyframe(take) {
					c.take[l] = take
				}
			}
			if !keyframe(c.take[l]) {
				unmet = unmet.With(layer)
			}
		}
		take := c.take[l]
		frames[l] = media.Frame{
			Codec: c.clip.Codec, Layer: layer, Keyframe: keyframe(take),
			Data: c.clip.takes[l][take][position(take)],
		}
	}
	c.wanted, c.frame = unmet, (c.frame+1)%Frames
	return frames
}
