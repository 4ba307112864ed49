package bitstream

import (
	"bytes"
	"cmp"
	"slices"
)

// ffmpeg's decoders of MPEG-2 and MPEG-4 part 2 also keep the colours of an earlier header.

const mpegExtension = startCode + "\xb5"

// ApplyToMPEG2 gives a sequence that names no colours a display extension that does (H.262 §6.2.2.4).
// That has no size, so it changes no aspect ratio, and any extension of the sequence's own follows it.
func (d Defaults) ApplyToMPEG2(picture []byte) []byte {
	const sequence, display, named, anyFormat, marker = 1, 2, 1, 5, 2
	headers, _, _ := bytes.Cut(picture, []byte(startCode+"\x00"))
	end, after := -len(startCode), 0
	for header := range bytes.SplitSeq(headers, []byte(startCode)) {
		end += len(startCode) + len(header)
		if len(header) < 2 || header[0] != mpegExtension[len(startCode)] {
			continue
		}
		switch kind := header[1] >> 4; {
		case kind == sequence:
			after = end
		case kind == display && header[1]&named != 0:
			return picture
		}
	}
	if after == 0 {
		return picture
	}
	extension := []byte{display<<4 | anyFormat<<1 | named, bt709, bt709, byte(cmp.Or(d.Matrix, bt601Matrix)), 0, marker, 0, 0}
	return slices.Concat(picture[:after], []byte(mpegExtension), extension, picture[after:])
}

// ApplyToMPEG4 has a visual object name its colours (ISO/IEC 14496-2 §6.2.2).
func (d Defaults) ApplyToMPEG4(picture []byte) []byte {
	const video = 1
	headers, _, _ := bytes.Cut(picture, []byte(startCode+"\xb6"))
	before, object, _ := bytes.Cut(headers, []byte(mpegExtension))
	object, _, _ = bytes.Cut(object, []byte(startCode))
	c := copier{from: Fields{Data: object}}
	if identified := c.flag(); identified {
		c.fixed(7)
	}
	if c.fixed(4) != video {
		return picture
	}
	if c.fillSignal(d); c.from.bad {
		return picture
	}
	for c.put(0, 1); c.written%8 != 0; { // stuffing
		c.put(1, 1)
	}
	at := len(before) + len(mpegExtension)
	return slices.Concat(picture[:at], c.to, picture[at+len(object):])
}
