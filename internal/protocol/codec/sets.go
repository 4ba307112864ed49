package codec

import "github.com/steadycast/steadycast/internal/protocol/media"

// HasParameterSets reports whether a payload carries an SPS or a PPS.
func HasParameterSets(c media.Codec, payload []byte) bool {
	if c != media.H264 {
		return false
	}
	contents := inspectH264(payload)
	return contents.sps != nil || contents.pps != nil
}

// Discard is a Break at an H.264 payload that will not be used. Its parameter sets still hold for later keyframes.
func (f *Framer) Discard(payload []byte) {
	f.Push(media.H264, f.current.Timestamp, false, payload)
	f.Break()
}

// LentOldSets reports whether the keyframe that has just begun was given an SPS or a PPS from before a Break.
func (f *Framer) LentOldSets() bool { return f.oldSPS || f.oldPPS }

// TrustSets says that those have proved to be the stream's still.
func (f *Framer) TrustSets() { f.oldSPS, f.oldPPS = false, false }
