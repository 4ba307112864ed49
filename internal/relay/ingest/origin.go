package ingest

import "github.com/steadycast/steadycast/internal/protocol/media"

// describe tells the camera whose video it holds, and what its timestamps are measured from.
// What was said of another timeline is never used, and a stock encoder proves nothing of capture.
func (s *Session) describe() {
	if s.time.Timeline == s.timeline {
		s.camera.Basis = s.time.Basis
	}
	if !s.Relayed || s.Publisher != "" {
		s.camera.Publisher = s.Publisher
	} else if names := s.steered.names; names.Timeline == s.timeline {
		s.camera.Publisher = names.Publisher
	}
}

// Codec returns the video's, or before any has come, the first that was agreed.
func (s *Session) Codec() media.Codec {
	for codec, format := range s.Terms.Formats {
		if !s.described && format.Media != 0 {
			return media.Codec(codec)
		}
	}
	return s.codec
}

// EitherCodec reports whether the sender may change between both.
func (s *Session) EitherCodec() bool {
	return s.Steered && s.Terms.Formats[media.VP8].Media != 0 && s.Terms.Formats[media.H264].Media != 0
}

// Timeline returns the video's, or zero before any has come.
func (s *Session) Timeline() uint32 { return s.timeline }
