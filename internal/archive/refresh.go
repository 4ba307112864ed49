package archive

import (
	"slices"
	"time"

	"github.com/bluenviron/mediacommon/v2/pkg/bits"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"

	"github.com/steadycast/steadycast/internal/protocol/nal"
	"github.com/steadycast/steadycast/internal/protocol/sei"
)

// refreshOf returns after how many pictures a decoder that starts at a keyframe of H.264 has a whole one.
// That is none, unless it only begins a gradual refresh (H.264 §D.2.8).
func refreshOf(keyframe []byte) int {
	for _, unit := range nal.FromAVCC(keyframe) {
		if h264.NALUType(unit[0]&0x1f) == h264.NALUTypeSEI {
			if pictures, err := bits.ReadGolombUnsigned(sei.RecoveryPoint(unit), new(0)); err == nil {
				return int(pictures)
			}
		}
	}
	return 0
}

// entry returns the last keyframe from which the picture is whole by a time. If there is none,
// it returns false, and the first keyframe until another time, or -1.
func entry(codec string, frames []Frame, from, to time.Duration) (first int, whole bool) {
	for i, f := range slices.Backward(frames) {
		if !f.Key || f.At > from {
			continue
		}
		complete := i
		if codec == "h264" {
			complete += refreshOf(f.Data)
		}
		if complete >= i && complete < len(frames) && frames[complete].At <= from {
			return i, true
		}
	}
	return slices.IndexFunc(frames, func(f Frame) bool { return f.Key && f.At <= to }), false
}
