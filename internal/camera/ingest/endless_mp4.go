package ingest

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"slices"
	"time"

	"github.com/abema/go-mp4"

	"github.com/steadycast/steadycast/internal/camera/container"
)

var errNotEmpty = errors.New("its MP4 has pictures before its first fragment")

// readMP4 reads the fragments of a stream with no end. Its writer may repeat its header, or begin again.
func (s *Stream) readMP4(next pieces) error {
	var described []byte
	var last time.Duration
	var format *container.Format
	f := fragments{flvVideo: flvVideo{assembler: s.assembler()}, endless: true}
	f.emit = func(u Unit) {
		if format == nil || u.DTS < last && u.Key {
			format = &container.Format{Container: container.MP4, Codec: string(u.Codec), Look: f.look}
			s.beginFormat(format)
		}
		last = u.DTS
		s.emit(u)
	}
	for r := (&placedReader{Reader: &pieceReader{next: next}}); ; {
		start := r.at
		kind, end, err := r.box()
		if kind == "ftyp" {
			f.origin = start
		}
		var movie bytes.Buffer
		from := r.Reader
		if kind == "moov" {
			r.Reader = io.TeeReader(from, &movie)
		}
		if err == nil {
			err = f.box(r, kind, start, end)
		}
		if r.Reader = from; err != nil {
			if len(f.pending) > 0 {
				f.loseLast()
			}
			return err
		}
		if kind == "moov" && !bytes.Equal(movie.Bytes(), described) {
			described, format = movie.Bytes(), nil
			if hasSamples(described, f.defaults.TrackID) {
				return errNotEmpty
			}
		}
	}
}

// turnsOf returns how many quarter turns clockwise a track asks for.
func turnsOf(header mp4.Tkhd) int {
	const one = 1 << 16
	return map[[2]int32]int{{0, one}: 1, {-one, 0}: 2, {0, -one}: 3}[[2]int32(header.Matrix[:2])]
}

// hasSamples takes the body of moov, and the number of its video's track.
func hasSamples(movie []byte, id uint32) bool {
	return slices.ContainsFunc(boxesIn(movie, "trak"), func(track []byte) bool {
		var header mp4.Tkhd
		var sizes mp4.Stsz
		return parseIn(track, &header, "tkhd") && header.TrackID == id && parseIn(track, &sizes, "mdia", "minf", "stbl", "stsz") && sizes.SampleCount > 0
	})
}

// lookOf takes the body of trak, and its header.
func lookOf(track []byte, header mp4.Tkhd) container.Look {
	const beforeBoxes, fullRange = 8 + boxHeader + 78, 0x80
	look := container.Look{Turns: turnsOf(header)}
	entry := bytes.Join(boxesIn(track, "mdia", "minf", "stbl", "stsd"), nil)
	entry = entry[min(beforeBoxes, len(entry)):]
	if aspect := bytes.Join(boxesIn(entry, "pasp"), nil); len(aspect) == 8 {
		look.Aspect = [2]int{int(binary.BigEndian.Uint32(aspect)), int(binary.BigEndian.Uint32(aspect[4:]))}
	}
	if colour := bytes.Join(boxesIn(entry, "colr"), nil); len(colour) == 11 && string(colour[:4]) == "nclx" {
		look.Matrix, look.FullRange = container.MatrixOf(int(binary.BigEndian.Uint16(colour[8:]))), colour[10]&fullRange != 0
	}
	return look
}
