package decode

import (
	"cmp"
	"math"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h265"

	"github.com/steadycast/steadycast/internal/camera/ingest"
	"github.com/steadycast/steadycast/internal/camera/verify"
	"github.com/steadycast/steadycast/internal/protocol/codec/avc"
)

// Shape is what is known of a stream before it is decoded.
type Shape struct {
	Width, Height int // zero unless it is H.264 or H.265
	Rate          float64
	Plain         bool // H.264 that browsers play as it is
	bt709         bool // it names that matrix
}

const fullHD, MostPixels = 1920 * 1080, 4096 * 2304

const bt709Matrix = 1 // ITU-T H.273

// ShapeOf reads the parameter sets with which a unit begins.
func ShapeOf(u ingest.Unit) Shape {
	for unit := range verify.NALUnits(u.Data[:min(len(u.Data), 4096)], false) {
		if sps := avc.ParseSPS(unit); u.Codec == ingest.H264 && sps != nil {
			const highProfile = 100
			return Shape{
				Width: sps.Width(), Height: sps.Height(), Plain: sps.ProfileIdc <= highProfile && sps.FrameMbsOnlyFlag,
				bt709: sps.VUI != nil && sps.VUI.MatrixCoefficients == bt709Matrix,
			}
		}
		if sps := new(h265.SPS); u.Codec == ingest.H265 && sps.Unmarshal(unit) == nil {
			return Shape{Width: sps.Width(), Height: sps.Height(), bt709: sps.VUI != nil && sps.VUI.MatrixCoefficients == bt709Matrix}
		}
	}
	return Shape{}
}

// Load returns its pixels a second, as a multiple of 1080p's at 30 frames.
func (s Shape) Load() float64 {
	return float64(cmp.Or(s.Width*s.Height, fullHD)) / fullHD * min(s.Rate, FastestRate) / 30
}

// frameThreads returns how many pictures to decode at once. Each after the first delays them all by a frame.
func (s Shape) frameThreads() int {
	const perThread, most = 1.5, 6
	return min(int(math.Ceil(s.Load()/perThread)), most)
}
