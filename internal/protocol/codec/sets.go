package codec

import "github.com/steadycast/steadycast/internal/protocol/media"

// Discard takes the next payload, which will not be used. Its parameter sets still hold for later keyframes.
func (f *Framer) Discard(c media.Codec, payload []byte) {
	if c == media.H264 {
		f.noteSets(inspectH264(payload))
	}
	f.drift()
}

// HasSets reports whether an SPS and a PPS have come since the last Break.
func (f *Framer) HasSets() bool { return len(f.sps) > 0 && len(f.pps) > 0 }

// RefusedKeyframe reports whether a keyframe was left out for want of parameter sets that have still not come.
func (f *Framer) RefusedKeyframe() bool { return f.refused }

func (f *Framer) noteSets(c h264Contents) {
	if c.sps != nil {
		f.sps = append(f.sps[:0], c.sps...)
	}
	if c.pps != nil {
		f.pps = append(f.pps[:0], c.pps...)
	}
	f.refused = f.refused && !f.HasSets()
}
