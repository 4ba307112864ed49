package container

import (
	"bytes"
	"cmp"
	"iter"
	"math/bits"
	"time"
)

// The elements' names are those of RFC 9559 §5.1.
const (
	ebmlInfo, ebmlTimestampScale                             = "\x15\x49\xa9\x66", "\x2a\xd7\xb1"
	ebmlTracks, ebmlTrackEntry, ebmlNumber, ebmlType         = "\x16\x54\xae\x6b", "\xae", "\xd7", "\x83"
	ebmlCodecID, ebmlCodecPrivate, ebmlContentEncodings      = "\x86", "\x63\xa2", "\x6d\x80"
	ebmlVideo, ebmlWidth, ebmlHeight, ebmlUncompressedFourCC = "\xe0", "\xb0", "\xba", "\x2e\xb5\x24"
	ebmlDisplayWidth, ebmlDisplayHeight, ebmlFieldOrder      = "\x54\xb0", "\x54\xba", "\x9d"
	ebmlColour, ebmlMatrix, ebmlRange, ebmlProjection        = "\x55\xb0", "\x55\xb1", "\x55\xb9", "\x76\x70"
	ebmlTimestamp, ebmlSimpleBlock, ebmlBlockGroup           = "\xe7", "\xa3", "\xa0"
	ebmlBlock                                                = "\xa1"
)

var matroskaCodecs = map[string]string{
	"V_MPEG4/ISO/AVC": "h264", "V_MPEGH/ISO/HEVC": "hevc", "V_AV1": "av1", "V_VP8": "vp8", "V_VP9": "vp9", "V_MJPEG": "mjpeg",
	"V_MPEG1": "mpeg2video", "V_MPEG2": "mpeg2video", "V_MPEG4/ISO/SP": "mpeg4", "V_MPEG4/ISO/ASP": "mpeg4",
}

// matroska reads WebM too.
type matroska struct {
	tick    time.Duration
	track   uint64
	cluster int64 // its timestamp
}

func (m *matroska) take(d *Demuxer, element []byte) error {
	for id, body := range ebml(element).children() { // none, for one that is entered
		switch id {
		case ebmlInfo:
			m.tick = time.Duration(body.child(ebmlTimestampScale).number())
		case ebmlTracks:
			return m.describe(d, body)
		case ebmlTimestamp:
			m.cluster = int64(body.number())
		case ebmlSimpleBlock:
			return m.block(d, body)
		case ebmlBlockGroup:
			return m.block(d, body.child(ebmlBlock))
		}
	}
	return nil
}

func (m *matroska) describe(d *Demuxer, tracks ebml) error {
	const videoTrack, fullRange = 1, 2
	for id, track := range tracks.children() {
		if id != ebmlTrackEntry || track.child(ebmlType).number() != videoTrack || d.Format != nil {
			continue
		}
		video := track.child(ebmlVideo)
		if track.child(ebmlContentEncodings) != nil || video.child(ebmlProjection) != nil {
			return ErrOther
		}
		f := Format{Container: Matroska, Tag: string(video.child(ebmlUncompressedFourCC)), Extra: track.child(ebmlCodecPrivate)}
		f.Codec = cmp.Or(matroskaCodecs[string(bytes.TrimRight(track.child(ebmlCodecID), "\x00"))], codecOf(f.Tag))
		f.Width, f.Height = int(video.child(ebmlWidth).number()), int(video.child(ebmlHeight).number())
		f.Aspect = [2]int{int(video.child(ebmlDisplayWidth).number()) * f.Height, int(video.child(ebmlDisplayHeight).number()) * f.Width}
		f.Fields = map[uint64]string{1: "tt", 6: "bb", 9: "tb", 14: "bt"}[video.child(ebmlFieldOrder).number()]
		colour := video.child(ebmlColour)
		f.Matrix, f.FullRange = MatrixOf(int(colour.child(ebmlMatrix).number())), colour.child(ebmlRange).number() == fullRange
		m.track = track.child(ebmlNumber).number()
		return d.begin(f)
	}
	return nil
}

// block follows §10.1. No muxer laces video.
func (m *matroska) block(d *Demuxer, block ebml) error {
	const header, laced = 3, 0x06
	track, rest := block.varint()
	switch {
	case d.Format != nil && track != m.track:
		return nil
	case len(rest) < header || rest[2]&laced != 0:
		d.lost = true
		return nil
	}
	pts := time.Duration(m.cluster+int64(int16(rest[:2].number()))) * cmp.Or(m.tick, time.Millisecond)
	return d.packet(Packet{Data: rest[header:], PTS: pts, DTS: pts, NoDTS: true})
}

// ebml is the body of an element (RFC 8794).
type ebml []byte

// varint returns a number that begins with its own width, and what follows it. That is nil if the number is cut short.
func (e ebml) varint() (uint64, ebml) {
	if len(e) == 0 || e[0] == 0 || len(e) <= bits.LeadingZeros8(e[0]) {
		return 0, nil
	}
	width := bits.LeadingZeros8(e[0]) + 1
	return e[:width].number() &^ (1 << (7 * width)), e[width:]
}

// children gives the ID and the body of each that is whole.
func (e ebml) children() iter.Seq2[string, ebml] {
	return func(yield func(string, ebml) bool) {
		for {
			_, sized := e.varint()
			size, body := sized.varint()
			if body == nil || size > uint64(len(body)) || !yield(string(e[:len(e)-len(sized)]), body[:size]) {
				return
			}
			e = body[size:]
		}
	}
}

func (e ebml) child(wanted string) ebml {
	for id, body := range e.children() {
		if id == wanted {
			return body
		}
	}
	return nil
}

func (e ebml) number() (n uint64) {
	for _, b := range e {
		n = n<<8 | uint64(b)
	}
	return n
}
