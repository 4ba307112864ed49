package container

import (
	"bytes"
	"encoding/binary"
	"math/bits"
	"regexp"
	"strconv"
	"strings"
)

// finding says whether some bytes begin an element.
type finding uint8

const (
	none       finding = iota
	unfinished         // its header is
	plausible          // but so are many other bytes
	certain
)

func certainIf(it bool) finding {
	if it {
		return certain
	}
	return none
}

type chain struct {
	// element returns how far on the next begins, which may be inside this one. It is given at least as many bytes as are judged.
	element func(b []byte, first bool) (int64, finding)
	// mark returns where some element begins, or a negative number.
	mark func([]byte) int
}

// chainOf returns nil for a stream that has no such chain, or none that is known here.
func chainOf(start []byte) *chain {
	switch {
	case begins(start, "FLV\x01"):
		return &chain{flvTag, findFLVTag}
	case begins(start[4:], "ftyp"):
		return &chain{mp4Box, marked("moof\x00\x00\x00\x10mfhd", 4)}
	case begins(start, ebmlHeader):
		return &chain{ebmlElement, marked(ebmlCluster, 0)}
	case isAVI(start):
		return &chain{aviChunk, marked("00dc", 0)}
	case begins(start, "DKIF"):
		return &chain{ivfFrame, func([]byte) int { return -1 }}
	case begins(start, "OggS"):
		return &chain{oggPage, marked("OggS\x00", 0)}
	case begins(start, "YUV4MPEG"):
		return &chain{new(y4m).element, marked("FRAME\n", 0)}
	case begins(start, "nut/multi"):
		return &chain{new(nut).element, marked(nutSyncpoint, 0)}
	case start[0] == syncByte && !begins(start, "GIF8"):
		return &mpegts
	}
	return nil
}

// marked finds elements that have some bytes so far in.
func marked(with string, in int) func([]byte) int {
	return func(b []byte) int { return bytes.Index(b[min(in, len(b)):], []byte(with)) }
}

const tsPacket, syncByte = 188, 0x47

// mpegts follows ISO/IEC 13818-1 §2.4.3.2.
var mpegts = chain{
	func(b []byte, _ bool) (int64, finding) { return tsPacket, certainIf(b[0] == syncByte) },
	func(b []byte) int {
		for at := range len(b) - 3*tsPacket {
			if b[at] == syncByte && b[at+tsPacket] == syncByte && b[at+2*tsPacket] == syncByte && b[at+3*tsPacket] == syncByte {
				return at
			}
		}
		return -1
	},
}

const flvTagHeader, flvTrailer = 11, 4

// flvTag follows FLV 10.1 §E.4.1. A second header is left to the container's own reader.
func flvTag(b []byte, _ bool) (int64, finding) {
	const header, sound, video, script = 9, 8, 9, 18
	if begins(b, "FLV\x01") {
		return header + flvTrailer, certain
	}
	return flvTagHeader + int64(binary.BigEndian.Uint32(b)&0xffffff) + flvTrailer, certainIf(b[0] == sound || b[0] == video || b[0] == script)
}

// findFLVTag looks for the trailer of a tag of under a megabyte, and the header of another.
func findFLVTag(b []byte) int {
	for at := flvTrailer; at+flvTagHeader <= len(b); at++ {
		if b[at]&^1 == 8 && b[at+1] < 16 && b[at-4] == 0 && b[at-3] < 16 && begins(b[at+8:], "\x00\x00\x00") {
			return at
		}
	}
	return -1
}

var mp4Boxes = strings.Fields("ftyp styp moov moof mdat mfra sidx ssix prft emsg free skip wide uuid meta udta pdin")

// mp4Box follows ISO/IEC 14496-12 §4.2.
func mp4Box(b []byte, _ bool) (int64, finding) {
	const header, large, endless = 8, 1, 1 << 60
	size := uint64(binary.BigEndian.Uint32(b))
	switch size {
	case 0:
		size = endless
	case large:
		size = binary.BigEndian.Uint64(b[header:])
	}
	return int64(size), certainIf(size >= header && size <= endless && begins(b[4:], mp4Boxes...))
}

const ebmlHeader, ebmlSegment, ebmlCluster = "\x1a\x45\xdf\xa3", "\x18\x53\x80\x67", "\x1f\x43\xb6\x75"

// ebmlChildren are those of a segment, of a cluster, and of either (RFC 9559 §5.1).
var ebmlChildren = []string{
	"\x11\x4d\x9b\x74", "\x15\x49\xa9\x66", "\x16\x54\xae\x6b", "\x1c\x53\xbb\x6b", "\x19\x41\xa4\x69", "\x10\x43\xa7\x70", "\x12\x54\xc3\x67",
	"\xe7", "\x58\x54", "\xa7", "\xab", "\xa3", "\xa0",
	"\xec", "\xbf",
}

// ebmlElement follows RFC 8794 §4.
func ebmlElement(b []byte, first bool) (int64, finding) {
	entered := begins(b, ebmlSegment, ebmlCluster)
	if !entered && !first && !begins(b, ebmlChildren...) {
		return 0, none
	}
	id := bits.LeadingZeros8(b[0]) + 1
	width := bits.LeadingZeros8(b[id]) + 1
	if entered || width > 8 {
		return int64(id + width), certainIf(width <= 8)
	}
	size := int64(binary.BigEndian.Uint64(b[id:]) << width >> (64 - 7*width))
	return int64(id+width) + size, certainIf(size <= longestPacket)
}

// longestPacket is more than an uncompressed picture of 4K.
const longestPacket = 64 << 20

var fourCC = regexp.MustCompile(`^[[:alnum:] ]{4}`)

func aviChunk(b []byte, first bool) (int64, finding) {
	const header, kind = 8, 4
	if begins(b, "RIFF", "LIST") {
		return header + kind, certainIf(first || !isAVI(b))
	}
	size := int64(binary.LittleEndian.Uint32(b[4:]))
	return header + size + size&1, certainIf(fourCC.Match(b[:4]) && size <= longestPacket && !BeginsStream(b))
}

func ivfFrame(b []byte, first bool) (int64, finding) {
	const fileHeader, header = 32, 12
	if first {
		return fileHeader, certain
	}
	return header + int64(binary.LittleEndian.Uint32(b)), certainIf(b[3] == 0)
}

// oggPage follows RFC 3533 §6.
func oggPage(b []byte, _ bool) (length int64, _ finding) {
	const header = 27
	if !begins(b, "OggS") {
		return 0, none
	} else if len(b) < header || len(b) < header+int(b[header-1]) {
		return 0, unfinished
	}
	for _, segment := range b[header:][:b[header-1]] {
		length += 1 + int64(segment)
	}
	return header + length, certain
}

// y4m is YUV4MPEG2, whose pictures have the one size that its first line gives.
type y4m struct{ picture int64 }

var y4mLine = regexp.MustCompile(` W(\d{1,5}) H(\d{1,5})(?:.* C(\d{3}|mono)(alpha|p?\d+)?)?`)

func (y *y4m) element(b []byte, first bool) (int64, finding) {
	line, _, whole := bytes.Cut(b, []byte("\n"))
	switch {
	case !first && !begins(b, "FRAME"):
		return 0, none
	case !whole:
		return 0, unfinished
	case !first:
		return int64(len(line)) + 1 + y.picture, certain
	}
	said := y4mLine.FindStringSubmatch(string(line))
	if said == nil {
		return 0, none
	}
	w, _ := strconv.ParseInt(said[1], 10, 64)
	h, _ := strconv.ParseInt(said[2], 10, 64)
	chroma, unusual := map[string]int64{"mono": 0, "411": (w + 3) / 4 * h, "422": (w + 1) / 2 * h, "444": w * h}[said[3]]
	if !unusual {
		chroma = (w + 1) / 2 * ((h + 1) / 2)
	}
	if y.picture = w*h + 2*chroma; said[4] == "alpha" {
		y.picture += w * h
	} else if said[4] != "" { // over eight bits
		y.picture *= 2
	}
	return int64(len(line)) + 1, certain
}
