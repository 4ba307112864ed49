package encode

import (
	"math"
	"time"

	"github.com/steadycast/steadycast/client"
	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/camera/container"
)

// ffmpeg cannot be told of a new bitrate while it runs. But libvpx gives each picture the bits of the time since the last,
// and that time is ours to make up. So a layer is trimmed to a share of its rate by stamping its pictures that much closer together.
// Capture times go round the encoder, and do not change. See journal/decisions/layers/layers-that-follow-the-uplink.md.

// Trims reports whether a codec's encoders can follow Settings.Bitrate. x264 would have to hold each picture back until the next.
func Trims(codec client.Codec) bool { return codec == client.VP8 }

// share returns how much of its stated rate a layer is to make now.
func (s Settings) share(layer int, stated units.Bitrate) float64 {
	if s.Bitrate == nil {
		return 1
	}
	rate := units.Bitrate(s.Bitrate(layer))
	if rate <= 0 || rate > stated {
		return 1
	}
	return float64(rate) / float64(stated)
}

// step returns the ticks from the last picture to one that is to have a share of the usual bits. They are even.
func (e *encoder) step(share float64) uint64 {
	return 2 * uint64(max(1, math.Round(share*container.TicksPerSecond/e.rate/2)))
}

// marker makes up the timestamps of one run of an encoder, which carry all that ffmpeg is to know of a picture.
type marker struct {
	*encoder
	refinement    refinement
	stamp         uint64
	sinceKeyframe int // zero before the first picture
}

// next returns a picture's timestamp.
func (m *marker) next(p Picture, keyframe bool) uint64 {
	if m.sinceKeyframe == 0 { // the first is a keyframe anyway, and sets the origin
		m.sinceKeyframe++
		return 0
	}
	if keyframe || m.sinceKeyframe >= m.keyframePeriod() {
		m.sinceKeyframe = 0
	}
	share, coarse := p.share, 0
	if m.refines {
		t := m.tuning(m.Bitrate.Times(share))
		budget := t.bitrate.In(time.Duration(float64(time.Second) / t.fps))
		coarse = m.refinement.next(p, m.sinceKeyframe == 0, t.vp8Finest() == mostFinest, budget)
		if m.refinement.paces() {
			share = 1
		}
	}
	if coarse == 0 {
		share *= m.easing(m.sinceKeyframe)
	}
	m.stamp += max(m.step(share), 2*markTicks)
	marked := m.stamp - m.stamp%markTicks + 2*uint64(coarse)
	if keyframe {
		marked++
	}
	m.sinceKeyframe++
	return marked
}
