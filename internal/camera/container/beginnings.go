package container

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

// These begin containers that ffmpeg reads. It would pass over a second writer's header, which alone has the size of its pictures.
const (
	asfHeader       = "\x30\x26\xb2\x75\x8e\x66\xcf\x11"
	realMediaHeader = ".RMF\x00\x00\x00"
)

// BeginsContainer knows how MP4, FLV, NUT, IVF, YUV4MPEG, AVI, Matroska, ASF and RealMedia begin.
func BeginsContainer(start []byte) bool {
	return IsMP4(start) || isAVI(start) || begins(start, "FLV\x01", "nut/multi", "DKIF", "YUV4MPEG", ebmlHeader, asfHeader, realMediaHeader)
}

// IsMP4 goes by a stream's first box.
func IsMP4(start []byte) bool { return len(start) >= 8 && string(start[4:8]) == "ftyp" }

var boundary = regexp.MustCompile(`^(\r\n)?--[ -~\r\n]{12}`)

// BeginsStream also knows MPEG-TS by its first table, multipart, JPEG, PNG and Ogg, and the first units of H.264, H.265 and MPEG's video.
func BeginsStream(start []byte) bool {
	if begins(start, "\x00"+startCode) {
		start = start[1:]
	}
	if unit, is := bytes.CutPrefix(start, []byte(startCode)); is {
		return begins(unit, "\x67", "\x47", "\x27", "\x09", "\x40\x01", "\x46\x01", "\xb0", "\xb3", "\xba")
	}
	return BeginsContainer(start) || begins(start, JPEGStart, "\x89PNG", "OggS") || boundary.Match(start[:min(len(start), judged)]) || beginsMPEGTS(start)
}

func beginsMPEGTS(start []byte) bool {
	const pat, sdt = "\x47\x40\x00", "\x47\x40\x11"
	return len(start) > 4 && (begins(start, pat) && begins(start[4:], "\x00\x00") || begins(start, sdt) && begins(start[4:], "\x00\x42"))
}

// familyOf names the kind of bare stream that begins so, if no other kind has such bytes anywhere. It returns nothing for any other.
func familyOf(start []byte) string {
	unit, long := bytes.CutPrefix(start, []byte("\x00"+startCode))
	switch {
	case long && begins(unit, "\x67", "\x09\xf0", "\x09\x10"):
		return "H.264"
	case long && begins(unit, "\x40\x01\x0c", "\x46\x01"):
		return "H.265"
	case begins(start, startCode+"\xb0", startCode+"\xb3"):
		return "MPEG"
	case begins(start, JPEGStart), boundary.Match(start[:min(len(start), judged)]):
		return "JPEG"
	}
	return ""
}

// IsBare reports whether a stream begins with a picture or its parameter sets.
func IsBare(start []byte) bool { return begins(start, startCode, "\x00"+startCode, JPEGStart) }

// beginsPicture knows how any picture of a bare stream does.
func beginsPicture(start []byte) bool {
	return IsBare(start) || BeginsStream(start)
}
