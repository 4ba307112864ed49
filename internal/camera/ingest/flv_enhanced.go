package ingest

import (
	"encoding/binary"
	"time"
)

// The layout is that of Enhanced RTMP, version 2: ExVideoTagHeader and ExVideoTagBody.

// flvPacket is what a tag of video holds. FLV's own three have the same numbers.
type flvPacket byte

const (
	flvSettings flvPacket = iota
	flvFrames
	flvEnd
	flvFramesInOrder // which have no composition time
	flvMetadata
	flvTSSettings
	flvTracks
	flvModifier
)

// flvTrack is one track's part of a tag.
type flvTrack struct {
	id     byte
	fourCC string
	data   []byte
}

// enhancedTag is a tag of video, without what it was wrapped in.
type enhancedTag struct {
	packet flvPacket
	later  time.Duration // than its timestamp, which has only milliseconds
	tracks []flvTrack    // none if it is a command
}

// cursor is what is left to read of a tag. Past its end there are only zeros.
type cursor struct {
	rest  []byte
	short bool
}

func (c *cursor) take(n int) (field []byte) {
	if n > len(c.rest) {
		c.rest, c.short = nil, true
		return make([]byte, min(n, 4))
	}
	field, c.rest = c.rest[:n], c.rest[n:]
	return field
}

func (c *cursor) nibbles() (high, low byte) {
	b := c.take(1)[0]
	return b >> 4, b & 0xf
}

func uint24(b []byte) int { return int(b[0])<<16 | int(binary.BigEndian.Uint16(b[1:])) }

// readEnhanced returns why a tag cannot be read, or nothing.
func readEnhanced(body []byte) (t enhancedTag, fault omission) {
	c := &cursor{rest: body}
	frame, packet := c.nibbles()
	t.packet = flvPacket(packet)
	for t.packet == flvModifier {
		t.readModifier(c)
	}
	switch {
	case frame&7 == flvCommand && t.packet != flvMetadata:
	case t.packet == flvTracks:
		fault = t.readTracks(c)
	default:
		t.tracks = []flvTrack{{fourCC: string(c.take(4)), data: c.rest}}
	}
	if t.packet >= flvTracks {
		return t, unknownFLV
	} else if c.short {
		return t, cutShortFLV
	}
	return t, fault
}

// readModifier takes a ModEx. One of an unknown kind has a length, so that it can be passed over.
func (t *enhancedTag) readModifier(c *cursor) {
	const long, nanoseconds = 256, 0
	size := 1 + int(c.take(1)[0])
	if size == long {
		size = 1 + int(binary.BigEndian.Uint16(c.take(2)))
	}
	data := c.take(size)
	kind, packet := c.nibbles()
	t.packet = flvPacket(packet)
	if kind == nanoseconds && len(data) >= 3 {
		t.later = min(time.Duration(uint24(data)), time.Millisecond-1)
	}
}

func (t *enhancedTag) readTracks(c *cursor) (fault omission) {
	const oneTrack, manyCodecs = 0, 2
	layout, packet := c.nibbles()
	t.packet = flvPacket(packet)
	if layout > manyCodecs {
		return unknownFLV
	}
	for len(t.tracks) == 0 || len(c.rest) > 0 {
		var track flvTrack
		if len(t.tracks) == 0 || layout == manyCodecs {
			track.fourCC = string(c.take(4))
		} else {
			track.fourCC = t.tracks[0].fourCC
		}
		track.id = c.take(1)[0]
		size := len(c.rest)
		if layout != oneTrack {
			size = uint24(c.take(3))
		}
		track.data = c.take(size)
		t.tracks = append(t.tracks, track)
	}
	return ""
}
