package decode

import (
	"bytes"
	"io"
	"os"
	"slices"
	"strings"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h265"

	"github.com/steadycast/steadycast/internal/camera/container"
	"github.com/steadycast/steadycast/internal/camera/verify"
)

// ffmpeg loops a file by seeking to its start. It cannot in a bare stream, and in MPEG-TS it seeks to when the first
// picture is shown, which with B-frames is past its packet. Both can be joined end to end, so it is fed their bytes again and again.
// Its decoder is then not emptied between, so what is repeated must begin with a picture that needs no earlier one.

const (
	// searched is how much of a file is read to find such a picture: many seconds of it.
	searched      = 32 << 20
	tsLength      = 188
	startCode     = "\x00\x00\x01"
	mpeg2Sequence = startCode + "\xb3"
	videoPES      = startCode + "\xe0"
)

// repeated reads a part of a file without end.
type repeated struct {
	*io.SectionReader
	io.Closer
}

func (r repeated) Read(p []byte) (int, error) {
	n, err := r.SectionReader.Read(p)
	if n == 0 && err == io.EOF {
		r.Seek(0, io.SeekStart)
		return r.SectionReader.Read(p)
	}
	return n, err
}

// repeat returns anything to feed ffmpeg, and its arguments, if the source is a file that it cannot loop as usual.
func (s Input) repeat() (io.ReadCloser, []string) {
	info, input := s.File(), []string{"-i", "pipe:0"}
	if info == nil {
		return nil, nil
	}
	file, err := os.Open(s.Name)
	if err != nil {
		return nil, nil // ffmpeg will say why
	}
	head := make([]byte, min(info.Size(), searched))
	n, _ := file.ReadAt(head, 0)
	if from, ok := bareStart(head[:n]); ok {
		return repeated{io.NewSectionReader(file, int64(from), info.Size()-int64(from)), file}, input
	}
	reordered, alone := reorderedTS(head[:n])
	if alone && !fewPictures(head[:n]) {
		return repeated{io.NewSectionReader(file, 0, info.Size()/tsLength*tsLength), file}, input
	}
	defer file.Close()
	if (alone || container.IsMP4(head[:n]) && hidesPictures(file)) && !strings.ContainsAny(s.Name, "\r\n") {
		return listOf(s.Name), listInput
	}
	if reordered {
		return nil, []string{"-stream_loop", "-1", "-fflags", "+nofillin", "-i", "file:" + s.Name}
	}
	return nil, nil
}

// bareStart returns where the first IDR picture of bare H.264 or H.265 begins, with its parameter sets.
func bareStart(stream []byte) (from int, ok bool) {
	// The length of MP4's first box may look like a start code.
	if before, _, _ := bytes.Cut(stream[:min(len(stream), 8)], []byte(startCode)); len(stream) < 8 ||
		len(before) == 8 || len(bytes.Trim(before, "\x00")) > 0 || string(stream[4:8]) == "ftyp" {
		return 0, false
	}
	for _, kindOf := range []func(byte) unitKind{avcKind, hevcKind} {
		at, from, sets := 0, 0, false
		for unit := range verify.NALUnits(stream, false) {
			at += len(unit) + len(startCode)
			if len(unit) < 2 {
				continue
			}
			if unit[0]&0x80 != 0 { // neither has such a unit, and MPEG-2's streams begin with one
				return 0, false
			}
			switch kind := kindOf(unit[0]); {
			case kind == idrUnit && sets:
				return from, true
			case kind == idrUnit || kind == pictureUnit:
				from, sets = at-len(startCode), false
			case kind == spsUnit:
				sets = true
			}
		}
	}
	return 0, false
}

type unitKind uint8

const (
	otherUnit unitKind = iota
	spsUnit
	idrUnit
	pictureUnit
)

// avcKind takes a unit's first byte. H.265's are even, but for layers that ffmpeg leaves out, so none passes for H.264's SPS.
func avcKind(header byte) unitKind {
	switch kind := h264.NALUType(header & 0x1f); {
	case kind == h264.NALUTypeSPS:
		return spsUnit
	case kind == h264.NALUTypeIDR:
		return idrUnit
	case kind < h264.NALUTypeIDR:
		return pictureUnit
	}
	return otherUnit
}

func hevcKind(header byte) unitKind {
	switch kind := h265.NALUType(header >> 1); {
	case header&1 != 0:
	case kind == h265.NALUType_SPS_NUT:
		return spsUnit
	case kind == h265.NALUType_IDR_W_RADL || kind == h265.NALUType_IDR_N_LP:
		return idrUnit
	case kind < h265.NALUType_VPS_NUT:
		return pictureUnit
	}
	return otherUnit
}

// reorderedTS reports whether a stream is MPEG-TS whose first picture is decoded before it is shown (H.222.0 §2.4.3), and whether that also needs no other.
func reorderedTS(stream []byte) (reordered, alone bool) {
	pes := firstVideoPES(stream)
	// After the flags come two timestamps, which differ in their first four bits anyway.
	if len(pes) < 19 || pes[7]>>6 != 3 || pes[9]&0xf == pes[14]&0xf && bytes.Equal(pes[10:14], pes[15:19]) {
		return false, false
	}
	picture := pes[min(9+int(pes[8]), len(pes)):]
	from, ok := bareStart(picture)
	return true, ok && from == 0 || bytes.HasPrefix(picture, []byte(mpeg2Sequence))
}

// firstVideoPES returns the first packet of video in MPEG-TS, with its header.
func firstVideoPES(stream []byte) (pes []byte) {
	video := -1
	for packet := range slices.Chunk(stream, tsLength) {
		if len(packet) < tsLength || packet[0] != 0x47 {
			break
		}
		pid, begins, payload := int(packet[1]&0x1f)<<8|int(packet[2]), packet[1]&0x40 != 0, packet[4:]
		if packet[3]&0x20 != 0 { // an adaptation field comes first
			payload = payload[min(1+int(payload[0]), len(payload)):]
		}
		switch {
		case pid == video && begins:
			return pes
		case pid == video, video < 0 && begins && len(payload) > 3 && string(payload[:3]) == startCode && payload[3]>>4 == 0xe:
			video, pes = pid, append(pes, payload...)
		}
	}
	return nil
}
