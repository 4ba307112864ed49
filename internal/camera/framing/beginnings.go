package framing

import (
	"bytes"
	"regexp"
	"slices"
)

const startCode = "\x00\x00\x01"

// JPEGStart begins each such picture.
const JPEGStart = "\xff\xd8\xff"

func begins(data []byte, with ...string) bool {
	return slices.ContainsFunc(with, func(start string) bool { return bytes.HasPrefix(data, []byte(start)) })
}

// BeginsContainer knows how MP4, FLV, NUT, IVF, YUV4MPEG, AVI and Matroska begin.
func BeginsContainer(start []byte) bool {
	return len(start) >= 8 && string(start[4:8]) == "ftyp" || begins(start, "FLV\x01", "nut/multi", "DKIF", "YUV4MPEG", "RIFF", ebmlHeader)
}

var boundary = regexp.MustCompile(`^(\r\n)?--[ -~\r\n]{12}`)

// beginsStream also knows MPEG-TS by its first table, multipart, JPEG, PNG and Ogg, and the first units of H.264, H.265 and MPEG's video.
func beginsStream(start []byte) bool {
	const pat, sdt = "\x47\x40\x00", "\x47\x40\x11"
	if begins(start, "\x00"+startCode) {
		start = start[1:]
	}
	if unit, is := bytes.CutPrefix(start, []byte(startCode)); is {
		return begins(unit, "\x67", "\x47", "\x27", "\x09", "\x40\x01", "\x46\x01", "\xb0", "\xb3", "\xba")
	}
	return BeginsContainer(start) || begins(start, JPEGStart, "\x89PNG", "OggS") || boundary.Match(start[:min(len(start), judged)]) ||
		len(start) > 4 && (begins(start, pat) && begins(start[4:], "\x00\x00") || begins(start, sdt) && begins(start[4:], "\x00\x42"))
}

// IsBare reports whether a stream begins with a picture or its parameter sets.
func IsBare(start []byte) bool { return begins(start, startCode, "\x00"+startCode, JPEGStart) }

// beginsPicture knows how any picture of a bare stream does.
func beginsPicture(start []byte) bool {
	return IsBare(start) || beginsStream(start)
}
