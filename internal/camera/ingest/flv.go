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

// flvEncrypted is a bit of a tag's type, and flvCommand a type of frame that has no picture.
const flvEncrypted, flvCommand = 0x20, 5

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
	chosen     *byte // the track that is read
}

// take reads a message with a timestamp in milliseconds.
func (v *flvVideo) take(kind uint8, stamp int64, body []byte) error {
	const header, trailer = tagHeader, tagTrailer
	if kind != flvAggregate {
		return v.anyTag(kind, stamp, body)
	}
	for first := true; len(body) >= header; first = false {
		size, own := int(binary.BigEndian.Uint32(body)&0xffffff), tagStamp(body)
		if first {
			stamp -= own
		}
		if len(body) < header+size {
			v.omit(cutShortFLV)
			break
		}
		if err := v.anyTag(body[0], stamp+own, body[header:][:size]); err != nil {
			return err
		}
		body = body[min(header+size+trailer, len(body)):]
	}
	return nil
}

// anyTag passes over those that are not of video.
func (v *flvVideo) anyTag(kind uint8, stamp int64, body []byte) error {
	switch kind {
	case flvVideoTag:
		return v.tag(stamp, body)
	case flvVideoTag | flvEncrypted:
		v.omit(encrypted)
	}
	return nil
}

func (v *flvVideo) tag(stamp int64, body []byte) error {
	const enhanced, keyframe, header = 0x80, 1, 5
	if len(body) == 0 {
		return nil
	}
	at := time.Duration(v.clock.unwrap(stamp, 32)) * time.Millisecond
	if body[0]&enhanced != 0 {
		return v.enhancedTag(at, body)
	}
	v.reads(0)
	switch codec := flvCodecs[body[0]&0xf]; {
	case body[0]>>4 == flvCommand:
	case len(body) < header: // it has no room for a picture
	case codec == "":
		return Unsupported(fmt.Sprint("FLV's number ", body[0]&0xf))
	case codec == Sorenson:
		return v.video(codec, flvFramesInOrder, Unit{DTS: at, Key: body[0]>>4 == keyframe}, body[1:])
	case flvPacket(body[1]) > flvFramesInOrder:
		v.omit(unknownFLV)
	case flvPacket(body[1]) == flvSettings:
		return v.video(codec, flvSettings, Unit{}, body[header:])
	case flvPacket(body[1]) != flvEnd:
		return v.video(codec, flvFrames, Unit{DTS: at}, body[2:])
	}
	return nil
}

// enhancedTag reads the track with the lowest number that has come. One that is not in a Multitrack header is the first.
func (v *flvVideo) enhancedTag(at time.Duration, body []byte) error {
	t, fault := readEnhanced(body)
	if fault != "" {
		v.omit(fault)
		return nil
	}
	slices.SortFunc(t.tracks, func(a, b flvTrack) int { return cmp.Compare(a.id, b.id) })
	for _, track := range t.tracks {
		if !v.reads(track.id) {
			if t.packet == flvFrames || t.packet == flvFramesInOrder {
				v.stray(otherTrack)
			}
			continue
		}
		codec := fourCCs[track.fourCC]
		if codec == "" {
			return Unsupported(fmt.Sprintf("%q", track.fourCC))
		}
		if err := v.video(codec, t.packet, Unit{DTS: at + t.later}, track.data); err != nil {
			return err
		}
	}
	return nil
}

// reads reports whether a track is the one to read.
func (v *flvVideo) reads(id byte) bool {
	if v.chosen == nil {
		v.chosen = &id
	}
	if id != *v.chosen {
		v.passOver()
	}
	if id < *v.chosen { // its pictures are not built on the other's, nor by its parameter sets
		v.chosen, v.sets, v.lengthSize = &id, nil, 0
		v.lose()
	}
	return id == *v.chosen
}

// video takes what follows the headers of the track that is read.
func (v *flvVideo) video(codec Codec, packet flvPacket, u Unit, data []byte) error {
	v.setCodec(codec, nil)
	nal := codec == H264 || codec == H265
	u.PTS = u.DTS
	if nal && packet == flvFrames && len(data) >= 3 {
		u.PTS += time.Duration(int32(uint24(data))<<8>>8) * time.Millisecond
		data = data[3:]
	}
	switch {
	case len(data) == 0:
	case packet == flvSettings && nal:
		return v.configure(data)
	case packet == flvFrames || packet == flvFramesInOrder:
		v.begin(u)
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
			v.omit(cutShortFLV)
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
		v.tell(cutShortFLV)
		return fmt.Errorf("its parameter sets cannot be read: %w", err)
	}
	v.setCodec(v.codec, annexB(sets...))
	return nil
}
