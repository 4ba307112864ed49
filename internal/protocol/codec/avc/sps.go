package avc

import (
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"
)

// ParseSPS returns nil unless a unit is a sequence parameter set with all that pictures need.
// Some cameras cut its VUI short, which decoders forgive.
func ParseSPS(unit []byte) *h264.SPS {
	sps := new(h264.SPS)
	if sps.Unmarshal(unit) != nil {
		if sps.VUI == nil { // the library makes that once it has read all before it
			return nil
		}
		sps.VUI = nil
	}
	return sps
}
