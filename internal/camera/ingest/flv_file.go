package ingest

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"regexp"
)

// flvHeader begins a stream (FLV 10.1 §E.2). No NAL unit has so many zeros in a row.
var flvHeader = regexp.MustCompile(`FLV\x01[\x00-\x0f]\x00\x00\x00\x09\x00\x00\x00\x00`)

const flvHeaderSize, tagHeader, tagTrailer = 13, 11, 4

// IsFLV reports whether a stream begins as that does.
func IsFLV(start []byte) bool { return flvHeader.Match(start[:min(len(start), flvHeaderSize)]) }

// flvFile finds the video in FLV, however its bytes are cut up. Another writer may begin anywhere, with a header.
type flvFile struct {
	flvVideo
	rest    []byte
	trailer int // bytes of the last tag that are yet to come. Some writers send them with the next
	headers int
	again   func() // if set, is called at each header but the first
	astray  bool   // rest may not begin with a tag
	sought  int    // so many of its bytes then begin no trailer
}

func (s *Stream) readFLV(next pieces) error {
	f := flvFile{flvVideo: flvVideo{assembler: s.assembler()}}
	f.again = s.newWriter
	for {
		p, err := next()
		if p.lost {
			f.interrupt()
		}
		if err = cmp.Or(f.write(p.data), err); err != nil {
			if tag := f.rest[min(f.trailer, len(f.rest)):]; !f.astray && len(tag) > tagHeader && mayHavePicture(tag[0], tagLength(tag)) {
				f.loseLast()
			}
			f.endMarked()
			return err
		}
	}
}

// interrupt says that the link has lost some bytes here.
func (f *flvFile) interrupt() {
	f.rest, f.trailer, f.astray, f.sought = nil, 0, true, 0
	f.lose()
}

func (f *flvFile) write(data []byte) error {
	searched := max(0, len(f.rest)-flvHeaderSize)
	for f.rest = append(f.rest, data...); ; searched = 0 {
		found := flvHeader.FindIndex(f.rest[searched:])
		if found == nil {
			return f.tags()
		}
		next := f.rest[searched+found[1]:]
		f.rest = f.rest[:searched+found[0]]
		if err := f.tags(); err != nil {
			return err
		}
		if f.headers++; len(f.rest) > tagTrailer {
			f.lose()
		}
		if f.headers > 1 && f.again != nil {
			f.again()
		}
		f.rest, f.trailer, f.astray, f.clock, f.released, f.chosen = next, 0, false, unwrapper{}, false, nil
	}
}

// tags takes those that are complete. It leaves what may be the start of a header.
func (f *flvFile) tags() error {
	const sound, script = 8, 18
	for len(f.rest) >= f.trailer+flvHeaderSize && (!f.astray || f.findTag()) {
		tag := f.rest[f.trailer:]
		kind, size := tag[0], tagHeader+tagLength(tag)
		noStream := bytes.Equal(tag[8:tagHeader], []byte{0, 0, 0})
		plausible := noStream || kind == sound || kind == flvVideoTag || kind == script
		if f.astray = !plausible; f.astray {
			f.lose()
			f.rest, f.trailer, f.sought = tag[1:], 0, 0
			continue
		}
		if len(tag) < size {
			return nil
		}
		f.rest, f.trailer = tag[size:], tagTrailer
		if err := f.anyTag(kind, tagStamp(tag), tag[tagHeader:size]); err != nil {
			return err
		}
	}
	return nil
}

// findTag skips to the first tag of video that its trailer vouches for. It looks for trailers, since a false header would have to be waited out.
func (f *flvFile) findTag() bool {
	for ; f.sought+tagTrailer <= len(f.rest); f.sought++ {
		size := binary.BigEndian.Uint32(f.rest[f.sought:])
		if size <= tagHeader || size > uint32(f.sought) {
			continue
		}
		if tag := f.rest[f.sought-int(size):]; binary.BigEndian.Uint32(tag) == flvVideoTag<<24|(size-tagHeader) && string(tag[8:tagHeader]) == "\x00\x00\x00" {
			f.rest = tag
			return true
		}
	}
	old := max(0, f.sought-MaxUnit)
	f.rest, f.sought = f.rest[old:], f.sought-old
	return false
}

// mayHavePicture takes a tag's kind and stated length.
func mayHavePicture(kind uint8, length int) bool {
	const endOfSequence = 5
	return kind == flvVideoTag && length > endOfSequence
}

func tagLength(tag []byte) int { return int(binary.BigEndian.Uint32(tag) & 0xffffff) }

func tagStamp(tag []byte) int64 {
	return int64(tag[7])<<24 | int64(binary.BigEndian.Uint32(tag[3:])&0xffffff)
}
