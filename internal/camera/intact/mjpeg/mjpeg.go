// Package mjpeg reads all the syntax of sequential JPEG pictures, and reconstructs nothing. Sections are those of ITU-T T.81.
// The standard library's decoder would pass over bytes that are left before a marker, and spend most of its time on pixels.
package mjpeg

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"image"
	"image/jpeg"
	"slices"

	"github.com/steadycast/steadycast/internal/protocol/codec/entropy"
)

// Markers, from table B.1.
const (
	baseline     = 0xc0
	extended     = 0xc1
	huffman      = 0xc4
	lastFrame    = 0xcf
	firstRestart = 0xd0
	startOfImage = 0xd8
	endOfImage   = 0xd9
	startOfScan  = 0xda
	restarts     = 0xdd
	losslessLS   = 0xf7
)

// Reader follows one stream. Its zero value is ready.
type Reader struct {
	tables *tables // they last until they are defined anew
	data   []byte  // one restart interval's, without its stuffing
	frame
}

type frame struct {
	width, height int
	across, down  int // the most blocks that any component has in a unit
	components    []component
	interval      int // in units, between restarts
	untidy        bool
}

type component struct {
	id           byte
	across, down int
	scanned      bool
}

// usualTables are those of annex K, which Motion JPEG may leave out. The standard library's encoder writes them.
func usualTables() *tables {
	var sample bytes.Buffer
	jpeg.Encode(&sample, image.NewRGBA(image.Rect(0, 0, 1, 1)), nil)
	r := Reader{tables: new(tables)}
	r.Read(sample.Bytes())
	return r.tables
}

// Read returns one of entropy's errors unless a picture's scans hold just its blocks, or errors.ErrUnsupported if it cannot tell.
func (r *Reader) Read(picture []byte) error {
	if r.frame = (frame{}); r.tables == nil {
		r.tables = usualTables()
	}
	for ok := true; ok; {
		var marker byte
		switch marker, picture = r.untilMarker(picture); {
		case marker == endOfImage, marker == startOfImage && r.components != nil:
			return entropy.ErrBroken
		case firstRestart <= marker && marker <= startOfImage:
			continue
		case len(picture) < 2 || number(picture) < 2 || number(picture) > len(picture):
			return entropy.ErrBroken
		}
		segment := picture[2:number(picture)]
		switch picture = picture[number(picture):]; {
		case marker == huffman:
			ok = r.tables.define(segment)
		case marker == baseline, marker == extended:
			ok = r.readFrame(segment)
		case extended < marker && marker <= lastFrame, marker == losslessLS:
			return errors.ErrUnsupported
		case marker == restarts && len(segment) == 2:
			r.interval = number(segment)
		case marker == startOfScan:
			if picture, ok = r.readScan(segment, picture); !ok || slices.ContainsFunc(r.components, func(c component) bool { return !c.scanned }) {
				continue
			}
			if r.untidy {
				return entropy.ErrUntidy
			}
			return nil
		}
	}
	return entropy.ErrBroken
}

func number(b []byte) int { return int(binary.BigEndian.Uint16(b)) }

// untilMarker keeps what comes before the next marker, and returns what follows it. The end of the bytes is that of the image.
func (r *Reader) untilMarker(b []byte) (marker byte, rest []byte) {
	for r.data = r.data[:0]; ; r.data, b = append(r.data, 0xff), rest[1:] {
		before, after, _ := bytes.Cut(b, []byte{0xff})
		if r.data, rest = append(r.data, before...), after; len(rest) > 0 && rest[0] == 0 {
			continue
		}
		for len(rest) > 0 && rest[0] == 0xff { // fill
			rest = rest[1:]
		}
		if len(rest) == 0 {
			return endOfImage, nil
		} else if rest[0] != 0 {
			return rest[0], rest[1:]
		}
	}
}

// readFrame follows §B.2.2.
func (r *Reader) readFrame(header []byte) bool {
	if len(header) < 6 || len(header) != 6+3*int(header[5]) || r.components != nil {
		return false
	}
	r.height, r.width = number(header[1:]), number(header[3:])
	for fields := range slices.Chunk(header[6:], 3) {
		c := component{id: fields[0], across: int(fields[1] >> 4), down: int(fields[1] & 15)}
		if c.across*c.down == 0 {
			return false
		}
		r.components, r.across, r.down = append(r.components, c), max(r.across, c.across), max(r.down, c.down)
	}
	return r.width*r.height > 0
}

// readScan follows §B.2.3 and §A.2. It returns the bytes from the marker after the scan.
func (r *Reader) readScan(header, rest []byte) ([]byte, bool) {
	if len(header) < 6 || len(header) != 4+2*int(header[0]) {
		return nil, false
	}
	var unit []block
	across, down := 1, 1 // how many of its units make one of the frame's
	for fields := range slices.Chunk(header[1:len(header)-3], 2) {
		n := slices.IndexFunc(r.components, func(c component) bool { return c.id == fields[0] && !c.scanned })
		if n < 0 {
			return nil, false
		}
		c := &r.components[n]
		unit = append(unit, slices.Repeat([]block{{&r.tables[0][fields[1]>>4&3], &r.tables[1][fields[1]&3]}}, c.across*c.down)...)
		if c.scanned = true; header[0] == 1 {
			unit, across, down = unit[:1], c.across, c.down
		}
	}
	cover := func(samples, blocks int) int { return (samples + 8*blocks - 1) / (8 * blocks) }
	for left, n := cover(r.width*across, r.across)*cover(r.height*down, r.down), 0; ; n++ {
		units := min(left, cmp.Or(r.interval, left))
		marker, after := r.untilMarker(rest)
		err := readInterval(r.data, unit, units)
		if r.untidy = r.untidy || err == entropy.ErrUntidy; err == entropy.ErrBroken {
			return nil, false
		}
		if left -= units; left == 0 {
			return rest[max(len(rest)-len(after)-2, 0):], true
		}
		if rest = after; int(marker) != firstRestart+n%8 {
			return nil, false
		}
	}
}
