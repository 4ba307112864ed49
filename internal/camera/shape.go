package camera

import (
	"cmp"
	"math"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h265"

	"github.com/steadycast/steadycast/client"
	"github.com/steadycast/steadycast/internal/camera/ingest"
	"github.com/steadycast/steadycast/internal/camera/verify"
	"github.com/steadycast/steadycast/internal/protocol/codec/avc"
)

// shape is what is known of a stream before it is decoded.
type shape struct {
	width, height int // zero unless it is H.264 or H.265
	rate          float64
	plain         bool // H.264 that browsers play as it is
	bt709         bool // it names that matrix
}

const fullHD, mostPixels = 1920 * 1080, 4096 * 2304

const bt709Matrix = 1 // ITU-T H.273

// shapeOf reads the parameter sets with which a unit begins.
func shapeOf(u ingest.Unit) shape {
	for unit := range verify.NALUnits(u.Data[:min(len(u.Data), 4096)], false) {
		if sps := avc.ParseSPS(unit); u.Codec == ingest.H264 && sps != nil {
			const highProfile = 100
			return shape{
				width: sps.Width(), height: sps.Height(), plain: sps.ProfileIdc <= highProfile && sps.FrameMbsOnlyFlag,
				bt709: sps.VUI != nil && sps.VUI.MatrixCoefficients == bt709Matrix,
			}
		}
		if sps := new(h265.SPS); u.Codec == ingest.H265 && sps.Unmarshal(unit) == nil {
			return shape{width: sps.Width(), height: sps.Height(), bt709: sps.VUI != nil && sps.VUI.MatrixCoefficients == bt709Matrix}
		}
	}
	return shape{}
}

// load returns its pixels a second, as a multiple of 1080p's at 30 frames.
func (s shape) load() float64 {
	return float64(cmp.Or(s.width*s.height, fullHD)) / fullHD * min(s.rate, fastestRate) / 30
}

// frameThreads returns how many pictures to decode at once. Each after the first delays them all by a frame.
func (s shape) frameThreads() int {
	const perThread, most = 1.5, 6
	return min(int(math.Ceil(s.load()/perThread)), most)
}

// cores returns about what it takes to decode the stream and encode all those layers. journal/the-gateway.md has the measurements.
func (s shape) cores(codec client.Codec, layers Ladder) float64 {
	const decoding = 0.55 // for each load, with the check and the scaling
	encoding := [...]float64{client.VP8: 0.9, client.H264: 1.3}[codec]
	cores := decoding * s.load()
	for _, layer := range layers {
		width, height := layer.size(cmp.Or(s.width, 1920), cmp.Or(s.height, 1080))
		rate := s.rate / math.Ceil(s.rate/maxRate)
		cores += encoding * shape{width: width, height: height, rate: rate / float64(layer.stride(width, height, rate))}.load()
	}
	return max(cores, 0.1)
}

// UsualCores returns about what a camera of 1080p takes while it is watched on all those layers.
func UsualCores(codec client.Codec, layers Ladder) float64 {
	return shape{rate: 30}.cores(codec, layers.orUsual())
}
