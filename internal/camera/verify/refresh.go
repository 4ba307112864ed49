package verify

import (
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"

	"github.com/steadycast/steadycast/internal/camera/bitstream"
	"github.com/steadycast/steadycast/internal/camera/ingest"
	"github.com/steadycast/steadycast/internal/protocol/sei"
)

// ffmpeg flags as a keyframe any picture of H.264 at which a decoder may start. Unless that is an IDR picture, it only
// begins a refresh, which proves later pictures whole only if the stream says that it is exact (H.264 §D.2.8).
// H.265's refreshes prove nothing: x265's are not exact, even with constrained intra prediction.

// Refresh is what such a keyframe says.
type Refresh struct {
	exact    bool
	Pictures int // until it is complete
}

// ReadRefresh returns false if a keyframe is whole by itself.
func ReadRefresh(keyframe []byte) (r Refresh, gradual bool) {
	prefixed := hasRecord(keyframe)
	if prefixed {
		keyframe = afterRecord("h264", keyframe)
	}
	for unit := range NALUnits(keyframe, prefixed) {
		if len(unit) == 0 {
			continue
		}
		switch h264.NALUType(unit[0] & 0x1f) {
		case h264.NALUTypeSEI:
			if point := sei.RecoveryPoint(unit); point != nil {
				f := bitstream.Fields{Data: point}
				r.Pictures = f.Golomb()
				r.exact = f.Fixed(1) == 1
			}
		case h264.NALUTypeIDR:
			return Refresh{}, false
		case h264.NALUTypeNonIDR:
			const intra = 2
			f := bitstream.FieldsOf(unit[1:])
			f.Golomb() // its first macroblock
			r.exact = r.exact || r.Pictures == 0 && f.Golomb()%5 == intra
			return r, true
		}
	}
	return r, r.Pictures > 0
}

// IsIDR reports whether a player can start at a unit of H.264.
func IsIDR(u ingest.Unit) bool {
	if !u.Key || u.Codec != ingest.H264 {
		return false
	}
	_, gradual := ReadRefresh(u.Data)
	return !gradual
}

// followRefresh takes the start of each packet of H.264. It disowns a keyframe that is inexact, or that
// comes before the last one's refresh is complete, so that any two which are left have a whole refresh between them.
func (f *follower) followRefresh(d *Tracker, start []byte, key bool) {
	if f.refreshing--; !key {
		return
	}
	r, gradual := ReadRefresh(start)
	if !f.keyed && r.exact && r.Pictures == 0 && d.Doubts(JoinedLate) { // a stream may be joined at an intra picture, as at its start
		gradual = false
	}
	f.keyed = true
	d.Gradual.Store(gradual)
	nth := int(d.Packets.Load()) + 1
	if nth == 1 && gradual && (r.Pictures > 0 || !r.exact) {
		d.Lose(0, JoinedLate)
	}
	if gradual && (!r.exact || f.refreshing > 0) {
		d.mu.Lock()
		defer d.mu.Unlock()
		d.damage.Disown(nth)
		return
	}
	f.refreshing = r.Pictures
}
