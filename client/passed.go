package client

import (
	"fmt"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/media"
	"github.com/steadycast/steadycast/internal/send/upload"
)

// Passed describes a layer that a program passes on from another encoder, and so can measure even while that layer rests.
type Passed struct {
	Bitrate  int // in bits a second, while the scene moves
	Keyframe int // in bytes
	// Periodic says that keyframes come every second or two by themselves. One is then asked for only if somebody has no picture.
	Periodic bool
}

// Describe has relays choose by that, in place of the layer's own among the Bitrates, until the next call. The zero Passed ends it.
func (p *Publisher) Describe(layer int, d Passed) error {
	rate := units.Bitrate(d.Bitrate)
	if layer < 0 || layer >= p.layers || rate < 0 || rate > units.Gbps || d.Keyframe < 0 || d.Keyframe > MaxFrameSize {
		return fmt.Errorf("layer %d is described as %+v; give a layer from 0 to %d, up to 1_000_000_000 bits a second, and a keyframe within MaxFrameSize", layer, d, p.layers-1)
	}
	return p.do(func(units.Instant) {
		p.machine.State(media.Layer(layer), upload.Stated{Rate: rate, Keyframe: units.Bytes(d.Keyframe), Periodic: d.Periodic})
	})
}
