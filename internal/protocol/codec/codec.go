// Package codec cuts VP8 and H.264 frames into RTP payloads, finds the frames
// in a run of payloads, and joins them again. It never decodes a picture.
package codec

import (
	"errors"

	"github.com/steadycast/steadycast/internal/protocol/media"
	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/protocol/wire"
)

// ErrMalformed is returned for a payload that its format does not allow.
var ErrMalformed = errors.New("codec: malformed payload")

// Identify returns the codec that a payload type was agreed for, and whether
// it is that codec's repair type.
func Identify(formats [media.Codecs]session.Format, payloadType uint8) (c media.Codec, repair, ok bool) {
	for i, f := range formats {
		if payloadType != 0 && (payloadType == f.Media || payloadType == f.RTX) {
			return media.Codec(i), payloadType == f.RTX, true
		}
	}
	return 0, false, false
}

// StartsKeyframe reports whether a decoder could start at this payload, knowing
// nothing of those before it.
func StartsKeyframe(c media.Codec, payload []byte) bool {
	if c == media.H264 {
		return inspectH264(payload).sps != nil
	}
	v, err := inspectVP8(payload)
	return err == nil && v.keyframe
}

// Join appends to a frame what one payload holds of it. H.264 comes out in
// Annex B form, with start codes of four bytes.
func Join(frame []byte, c media.Codec, payload []byte) ([]byte, error) {
	if c == media.H264 {
		return joinH264(frame, payload)
	}
	v, err := inspectVP8(payload)
	if err != nil {
		return frame, err
	}
	return append(frame, payload[v.size:]...), nil
}

// Splitter cuts frames into packets. The zero Splitter is ready to use.
type Splitter struct {
	// Short is by how much payloads must be smaller than wire.MaxPayload.
	Short int

	payload []byte
	units   [][]byte
}

// Split calls emit with each packet of a frame, whose Payload is valid until
// emit returns.
func (s *Splitter) Split(frame media.Frame, emit func(media.Packet)) {
	p := media.Packet{Timestamp: frame.Timestamp, Captured: frame.Captured, Keyframe: frame.Keyframe, Rotation: frame.Rotation, Codec: frame.Codec, First: true}
	flush := func(last bool) {
		p.Payload, p.Last = s.payload, last
		emit(p)
		p.First = false
	}
	if frame.Codec == media.H264 {
		s.splitH264(frame.Data, flush)
	} else {
		s.splitVP8(frame.Data, flush)
	}
}

// share returns how much of the rest of a frame goes in its next packet. All
// packets but the last come out equal, and the last no larger, which is the
// shape that lets the kernel send them in one call (UDP GSO).
func (s *Splitter) share(whole, rest, header int) int {
	room := wire.MaxPayload - s.Short - header
	packets := (whole + room - 1) / room
	return min(rest, (whole+packets-1)/packets)
}
