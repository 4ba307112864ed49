package hls

import "encoding/binary"

// boxes follows the outermost boxes of fragmented MP4 (ISO/IEC 14496-12 §4.2), to tell whether a segment may end where it does.
type boxes struct {
	header  []byte // of the next, so far
	left    int    // of the present one's body
	kind    string // the present one's
	unsized bool   // a box has had no size in 32 bits, so nothing more is known
}

// pass takes a segment's next bytes.
func (b *boxes) pass(p []byte) {
	const headerSize = 8
	for !b.unsized {
		body := min(b.left, len(p))
		b.left, p = b.left-body, p[body:]
		more := min(headerSize-len(b.header), len(p))
		b.header, p = append(b.header, p[:more]...), p[more:]
		if len(b.header) < headerSize {
			return
		}
		size := int(int32(binary.BigEndian.Uint32(b.header)))
		*b = boxes{left: size - headerSize, kind: string(b.header[4:]), unsized: size < headerSize}
	}
}

// unfinished reports whether the bytes so far end within a box, or before the samples that a fragment describes.
func (b *boxes) unfinished() bool {
	return !b.unsized && (b.left+len(b.header) > 0 || b.kind == "moof")
}
