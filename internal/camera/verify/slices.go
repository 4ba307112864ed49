package verify

import (
	"bytes"
	"encoding/binary"
	"iter"

	"github.com/steadycast/steadycast/internal/camera/bitstream"
)

type (
	slice     = bitstream.Slice
	reference = bitstream.Reference
)

// headers reads slices by the parameter sets that came last.
type headers struct {
	bitstream.Sets
	prefixed bool // its units come after their lengths, and not after start codes
	lowDelay bool // it is MPEG-2 that says it has no B-frames
	layer    bitstream.Layer
}

// clues reads all that a packet says of its place in the stream.
func (h *headers) clues(codec string, packet []byte, key bool) clues {
	p := clues{codec: codec, key: key}
	p.slice, p.numbered = h.read(codec, packet, key)
	if isMPEG2(codec) {
		p.slot = bitstream.MPEG2Slot(packet, h.lowDelay)
	} else if codec == "mpeg4" {
		p.slot = h.layer.Slot(packet)
	}
	return p
}

// read takes the start of a packet, which is a keyframe's if it has parameter sets.
func (h *headers) read(codec string, packet []byte, key bool) (slice, bool) {
	if isMPEG2(codec) {
		// The last one, since ffmpeg puts the stream's first before a keyframe's own.
		if at := bytes.LastIndex(packet, []byte(startCode+"\xb3")); at >= 0 {
			h.lowDelay = saysLowDelay(packet[at:])
		}
		return bitstream.ReadMPEG2(packet)
	}
	if key {
		if h.prefixed = hasRecord(packet); h.prefixed {
			units := [][]byte{findSPS(packet)}
			if r := record(packet); codec == "hevc" {
				units = r.hevcUnits()
			}
			for _, unit := range units {
				h.Learn(codec, unit)
			}
			packet = afterRecord(codec, packet)
		}
	}
	return h.FirstSlice(codec, NALUnits(packet, h.prefixed))
}

// NALUnits gives those of a packet, which come after their lengths if it is prefixed, and otherwise after start codes.
func NALUnits(packet []byte, prefixed bool) iter.Seq[[]byte] {
	if !prefixed {
		return bytes.SplitSeq(packet, []byte{0, 0, 1})
	}
	return func(yield func([]byte) bool) {
		for len(packet) > 4 {
			end := 4 + min(uint64(binary.BigEndian.Uint32(packet)), uint64(len(packet)-4))
			if !yield(packet[4:end]) {
				return
			}
			packet = packet[end:]
		}
	}
}

func isMPEG2(codec string) bool { return codec == "mpeg2video" || codec == "mpeg1video" }

// saysLowDelay reads the extension that follows a sequence header (H.262 §6.2.2.3).
func saysLowDelay(sequence []byte) bool {
	const ofSequence = 1
	_, extension, _ := bytes.Cut(sequence, []byte(startCode+"\xb5"))
	return len(extension) > 5 && extension[0]>>4 == ofSequence && extension[5]&0x80 != 0
}

// isBVOP reports whether a packet of MPEG-4 is a B-frame (ISO/IEC 14496-2 §6.2.5).
func isBVOP(packet []byte) bool {
	_, header, _ := bytes.Cut(packet, []byte(startCode+"\xb6"))
	return len(header) > 0 && header[0]>>6 == 2
}
