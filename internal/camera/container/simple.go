package container

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"strings"
)

var le = binary.LittleEndian

// ivf has a header, and then each picture after its length and its timestamp.
type ivf struct{ base TimeBase }

func (v *ivf) take(d *Demuxer, element []byte) error {
	const header = 12
	if d.begun {
		pts := v.base.Time(int64(le.Uint64(element[4:])))
		return d.packet(Packet{Data: element[header:], PTS: pts, DTS: pts, NoDTS: true})
	}
	tag := string(element[8:12])
	v.base = TimeBase{Seconds: int64(le.Uint32(element[20:])), Ticks: int64(le.Uint32(element[16:]))}
	return d.begin(Format{Container: IVF, Codec: codecOf(tag), Tag: tag, Width: int(le.Uint16(element[12:])), Height: int(le.Uint16(element[14:]))})
}

// y4mVideo has a line of settings, and then each picture after a line of its own.
type y4mVideo struct {
	base     TimeBase
	pictures int64
}

var y4mTags = map[string]string{"420": "I420", "420jpeg": "I420", "420mpeg2": "I420", "420paldv": "I420", "422": "Y42B", "444": "444P", "mono": "Y800"}

func (v *y4mVideo) take(d *Demuxer, element []byte) error {
	line, picture, _ := bytes.Cut(element, []byte("\n"))
	if d.begun {
		pts := v.base.Time(v.pictures)
		v.pictures++
		return d.packet(Packet{Data: picture, PTS: pts, DTS: pts})
	}
	f := Format{Container: Y4M, Tag: "I420"}
	for setting := range strings.FieldsSeq(string(line)) { // one that cannot be read is left at zero
		switch value := setting[1:]; setting[0] {
		case 'W':
			fmt.Sscan(value, &f.Width)
		case 'H':
			fmt.Sscan(value, &f.Height)
		case 'F':
			fmt.Sscanf(value, "%d:%d", &v.base.Ticks, &v.base.Seconds)
		case 'A':
			fmt.Sscanf(value, "%d:%d", &f.Aspect[0], &f.Aspect[1])
		case 'I':
			f.Fields = map[string]string{"t": "tt", "b": "bb"}[value]
		case 'C':
			f.Tag = y4mTags[value]
		case 'X':
			f.FullRange = f.FullRange || value == "COLORRANGE=FULL"
		}
	}
	if v.base.Ticks <= 0 || v.base.Seconds <= 0 {
		v.base = TimeBase{1, 25}
	}
	f.Codec = codecOf(f.Tag)
	return d.begin(f)
}

func isAVI(start []byte) bool {
	return begins(start, "RIFF") && len(start) >= 12 && begins(start[8:], "AVI ")
}

// avi has a list of chunks for each stream, and then a chunk for each tick of the video's clock, which may be empty.
type avi struct {
	streams int    // that have been described
	video   string // its number, in two digits
	current bool   // it is the one being described
	base    TimeBase
	ticks   int64
}

func (v *avi) take(d *Demuxer, element []byte) error {
	const header, streamHeader, bitmapHeader, properties = 8, 28, 40, 32
	if begins(element, "RIFF", "LIST") {
		return nil
	}
	name, body := string(element[:4]), element[header:][:le.Uint32(element[4:])]
	switch {
	case name == "strh" && len(body) >= streamHeader:
		v.current = v.video == "" && begins(body, "vids")
		if v.current {
			v.video, v.base = fmt.Sprintf("%02d", v.streams), TimeBase{Seconds: int64(le.Uint32(body[20:])), Ticks: int64(le.Uint32(body[24:]))}
		}
		v.streams++
	case name == "strf" && v.current && len(body) >= bitmapHeader:
		tag := string(body[16:20])
		return d.begin(Format{Container: AVI, Codec: codecOf(tag), Tag: tag, Width: int(le.Uint32(body[4:])), Height: int(le.Uint32(body[8:])), Extra: body[bitmapHeader:], Unordered: true})
	case name == "vprp" && d.Format != nil && v.current && len(body) >= properties:
		d.Format.Aspect = [2]int{int(le.Uint16(body[22:])) * int(le.Uint32(body[28:])), int(le.Uint16(body[20:])) * int(le.Uint32(body[24:]))}
	case name == v.video+"dc", name == v.video+"db", d.Format == nil && begins(element, "00"):
		if len(body) == 0 && v.ticks == 1 { // ffmpeg repeats the first picture to make room for its sound's priming
			return nil
		}
		dts := v.base.Time(v.ticks)
		v.ticks++
		return d.packet(Packet{Data: body, PTS: dts, DTS: dts})
	}
	return nil
}
