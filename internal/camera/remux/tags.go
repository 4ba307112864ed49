package remux

import (
	"encoding/binary"
	"errors"
	"io"
)

// The layouts are those of FLV 10.1 §E.2 and §E.4.
const flvHeader, tagHeader, avcHeader, tagTrailer, videoTag = 13, 11, 5, 4, 9

// takeHeaders reads FLV's own header and the codec's, if they come next.
func (r *packets) takeHeaders() error {
	for r.tagged {
		next, err := r.from.Peek(tagHeader + 2) // no line is shorter
		switch {
		case err != nil:
			return err
		case next[0] == 'F':
			r.from.Discard(flvHeader)
		case next[0] == videoTag && next[tagHeader+1] == 0:
			if r.newHeader, err = r.tag(); err != nil {
				return err
			}
		default:
			return nil
		}
	}
	return nil
}

// tag returns what the next one has after its headers.
func (r *packets) tag() ([]byte, error) {
	var header [tagHeader + avcHeader]byte
	if _, err := io.ReadFull(r.from, header[:]); err != nil {
		return nil, err
	}
	size := int(binary.BigEndian.Uint32(header[:])&0xffffff) - avcHeader
	if header[0] != videoTag || size < 0 {
		return nil, errors.New("ffmpeg has written something other than H.264")
	}
	body := make([]byte, size+tagTrailer)
	_, err := io.ReadFull(r.from, body)
	return body[:size], err
}
