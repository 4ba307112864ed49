package ingest

import (
	"fmt"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/media"
	"github.com/steadycast/steadycast/internal/protocol/wire"
)

// Some H.264 encoders send their SPS and PPS only when those change. Any lost packet may have held new ones, so a loss
// leaves a stream with none. A PLI brings such an encoder's keyframe without them, but a FIR asks for both (RFC 5104 §3.5.1).

var noParameterSets = fmt.Sprintf("its keyframes have no SPS and PPS, any earlier ones may have changed during a loss, "+
	"and it has ignored requests for them (FIR) for %v; have it send them with each keyframe", keyframePatience)

// setsRequest is the asking of one stream's encoder for its parameter sets.
type setsRequest struct {
	serial  uint8 // of the last FIR
	askedAt units.Instant
	ignored time.Duration // for how long the encoder has been asked in vain, since its last usable keyframe
}

// append appends a FIR. heard is when the stream's last packet came, so that an outage does not count as ignoring it.
// Nor does any time before a keyframe has come bare, since the encoder may only be slow to make one.
func (r *setsRequest) append(b []byte, ssrc uint32, heard units.Instant, bare bool) []byte {
	if bare {
		r.ignored += min(heard.Sub(r.askedAt), quiet)
	}
	r.serial++
	r.askedAt = heard
	return wire.AppendFIR(b, ssrc, r.serial)
}

// askForSets appends a FIR if a stock encoder's stream needs one.
func (s *Session) askForSets(b []byte, st *stream) []byte {
	if s.Steered || s.codec != media.H264 || st.framer.HasSets() {
		return b
	}
	return st.stranger.sets.append(b, st.ssrc, st.heard, st.framer.RefusedKeyframe())
}

// Hopeless returns why the session must be ended, if it must. An encoder that dials again sends its parameter sets anew.
func (s *Session) Hopeless() string {
	for i := range s.streams {
		if st := &s.streams[i]; !s.Steered && st.framer.RefusedKeyframe() && st.stranger.sets.ignored >= keyframePatience {
			return noParameterSets
		}
	}
	return ""
}
