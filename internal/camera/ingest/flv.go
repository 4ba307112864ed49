package ingest

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"github.com/abema/go-mp4"
)

// The layouts are those of FLV 10.1 §E.4.3, and of Enhanced RTMP.

const flvVideoTag, flvAggregate = 9, 22

var (
	// 12 was never given out, but is what encoders sent before there was Enhanced RTMP.
	flvCodecs = map[byte]Codec{2: Sorenson, 7: H264, 12: H265}
	fourCCs   = map[string]Codec{"avc1": H264, "hvc1": H265, "av01": AV1, "vp09": VP9}
)

// flvVideo makes units of RTMP's messages.
type flvVideo struct {
	assembler
	lengthSize int // before each NAL unit, if its record has said
	clock      unwrapper
}

// take reads a message with a timestamp in milliseconds.
func (v *flvVideo) take(kind uint8, stamp int64, body []byte) error {
	const header, trailer = tagHeader, tagTrailer
	if kind == flvVideoTag {
		return v.tag(stamp, body)
	}
	for first := true; kind == flvAggregate && len(body) >= header; first = false {
		size, own := int(binary.BigEndian.Uint32(body)&0xffffff), tagStamp(body)
		if first {
			stamp -= own
		}
		if len(body) < header+size {
			v.lose()
			break
		}
		if body[0] == flvVideoTag {
			if err := v.tag(stamp+own, body[header:][:size]); err != nil {
				return err
			}
		}
		body = body[min(header+size+trailer, len(body)):]
	}
	return nil
}

func (v *flvVideo) tag(stamp int64, body []byte) error {
	const enhanced, keyframe, command = 0x80, 1, 5
	const settings, frames, framesInOrder, severalTracks = 0, 1, 3, 6
	if len(body) < 5 || body[0]>>4&7 == command {
		return nil
	}
	codec, name, packet, data := flvCodecs[body[0]&0xf], fmt.Sprint("FLV's number ", body[0]&0xf), body[1], body[2:]
	if body[0]&enhanced != 0 {
		codec, name, packet, data = fourCCs[string(body[1:5])], fmt.Sprintf("%q", body[1:5]), body[0]&0xf, body[5:]
		if packet >= severalTracks { // the first track comes by itself
			return nil
		}
	} else if codec == Sorenson {
		packet, data = framesInOrder, body[1:]
	}
	if codec == "" {
		return Unsupported(name)
	}
	v.setCodec(codec, nil)
	nal := codec == H264 || codec == H265
	var offset int32
	if nal && (packet == frames || body[0]&enhanced == 0) && len(data) >= 3 {
		offset, data = int32(int8(data[0]))<<16|int32(binary.BigEndian.Uint16(data[1:])), data[3:]
	}
	switch {
	case len(data) == 0:
	case packet == settings && nal:
		return v.configure(data)
	case packet == frames || packet == framesInOrder:
		dts := time.Duration(v.clock.unwrap(stamp, 32)) * time.Millisecond
		v.begin(Unit{PTS: dts + time.Duration(offset)*time.Millisecond, DTS: dts, Key: codec == Sorenson && body[0]>>4 == keyframe})
		if nal {
			v.addNALUnits(data)
		} else {
			v.add(data)
		}
		v.mark()
	}
	return nil
}

// addNALUnits takes some that each come after their length.
func (v *flvVideo) addNALUnits(data []byte) {
	var units [][]byte
	for rest, width := data, cmp.Or(v.lengthSize, 4); len(rest) >= width; {
		var size uint64
		for _, b := range rest[:width] {
			size = size<<8 | uint64(b)
		}
		if rest = rest[width:]; size <= uint64(len(rest)) {
			units, rest = append(units, rest[:size]), rest[size:]
		} else if bytes.HasPrefix(data, []byte("\x00"+startCode)) { // some encoders leave their start codes in
			v.add(data)
			return
		} else {
			v.lose()
			return
		}
	}
	v.add(annexB(units...))
}

// configure takes the record of H.264's or H.265's parameter sets.
func (v *flvVideo) configure(record []byte) (err error) {
	var sets [][]byte
	switch {
	case record[0] == 0: // they have start codes instead
		v.setCodec(v.codec, record)
		return nil
	case v.codec == H264:
		var c mp4.AVCDecoderConfiguration
		c.SetType(mp4.BoxTypeAvcC())
		_, err = mp4.Unmarshal(bytes.NewReader(record), uint64(len(record)), &c, mp4.Context{})
		for _, set := range slices.Concat(c.SequenceParameterSets, c.PictureParameterSets) {
			sets = append(sets, set.NALUnit)
		}
		v.lengthSize = int(c.LengthSizeMinusOne) + 1
	default:
		var c mp4.HvcC
		_, err = mp4.Unmarshal(bytes.NewReader(record), uint64(len(record)), &c, mp4.Context{})
		for _, array := range c.NaluArrays {
			for _, set := range array.Nalus {
				sets = append(sets, set.NALUnit)
			}
		}
		v.lengthSize = int(c.LengthSizeMinusOne) + 1
	}
	if err != nil && len(sets) == 0 { // what follows them is often wrong, and is not needed
		return fmt.Errorf("its parameter sets cannot be read: %w", err)
	}
	v.setCodec(v.codec, annexB(sets...))
	return nil
}
