package decode

import (
	"cmp"
	"math"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h265"

	"github.com/steadycast/steadycast/internal/camera/ingest"
	"github.com/steadycast/steadycast/internal/camera/verify"
	"github.com/steadycast/steadycast/internal/protocol/codec/avc"
)

// Shape is what is known of a stream before it is decoded.
type Shape struct {
	Width, Height int // zero unless it is H.264 or H.265
	Rate          float64
	colours       colours
}

// colours are those that an SPS names.
type colours struct{ bt709, fullRange bool }

const fullHD, MostPixels = 1920 * 1080, 4096 * 2304

const bt709Matrix = 1 // ITU-T H.273

// ShapeOf reads the parameter sets with which a unit begins.
func ShapeOf(u ingest.Unit) Shape {
	for unit := range verify.NALUnits(u.Data[:min(len(u.Data), 4096)], false) {
		if sps := avc.ParseSPS(unit); u.Codec == ingest.H264 && sps != nil {
			vui := cmp.Or(sps.VUI, new(h264.SPS_VUI))
			return Shape{Width: sps.Width(), Height: sps.Height(), colours: colours{vui.MatrixCoefficients == bt709Matrix, vui.VideoFullRangeFlag}}
		}
		if sps := new(h265.SPS); u.Codec == ingest.H265 && sps.Unmarshal(unit) == nil {
			vui := cmp.Or(sps.VUI, new(h265.SPS_VUI))
			return Shape{Width: sps.Width(), Height: sps.Height(), colours: colours{vui.MatrixCoefficients == bt709Matrix, vui.VideoFullRangeFlag}}
		}
	}
	return Shape{}
}

// Load returns its pixels a second, as a multiple of 1080p's at 30 frames.
func (s Shape) Load() float64 {
	return float64(cmp.Or(s.Width*s.Height, fullHD)) / fullHD * min(s.Rate, FastestRate) / 30
}

// FrameThreads returns how many pictures to decode at once. Each after the first delays them all by a frame.
func (s Shape) FrameThreads() int {
	const perThread, most = 1.5, 6
	return min(int(math.Ceil(s.Load()/perThread)), most)
}
