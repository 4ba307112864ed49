package ingest

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"

	"github.com/pion/rtp"
)

// H.264, H.265 and AV1 are unpacked here. The library refuses a packet or a picture with over 50, 21 or 10 units, as a still scene
// with a slice for each row has. It would also say where pictures end, which is the assembler's job.

var (
	errUnfinished  = errors.New("the last unit lacks its end") // and this packet's bytes are still good
	errInterleaved = errors.New("its type of packet is not read")
	errShort       = errors.New("a header is cut short")
	errUnbegun     = errors.New("a unit lacks its start")
)

// openUnit is one whose end is yet to come. Fragments show that one has lost its first or its last, even if a server has numbered the rest without a gap.
type openUnit struct {
	unit  []byte
	stamp uint32
}

// take is given each packet, and whether that continues a unit. It returns the unit so far.
func (f *openUnit) take(p *rtp.Packet, continues bool) (unit []byte, err error) {
	unit, same := f.unit, p.Timestamp == f.stamp
	f.unit, f.stamp = nil, p.Timestamp
	switch {
	case continues && (unit == nil || !same || len(unit) > MaxUnit):
		return nil, errUnbegun
	case continues || unit == nil:
		return unit, nil
	}
	return nil, errUnfinished
}

// nalLayout is how a codec's packets differ from the other's (RFC 6184 §5, RFC 7798 §4.4).
type nalLayout struct {
	header              int // bytes, of a NAL unit
	shift, mask         byte
	aggregate, fragment byte
	unread              string // the types of packet that carry pictures in another way
}

var (
	h264InRTP = nalLayout{header: 1, mask: 0x1f, aggregate: 24, fragment: 28, unread: "\x19\x1a\x1b\x1d"}
	h265InRTP = nalLayout{header: 2, shift: 1, mask: 0x3f, aggregate: 48, fragment: 49, unread: "\x32"}
)

// unpacker returns what gives each packet's NAL units, with start codes.
func (l nalLayout) unpacker() func(*rtp.Packet) ([]byte, error) {
	const start, end = 0x80, 0x40
	var open openUnit
	return func(p *rtp.Packet) ([]byte, error) {
		kind := p.Payload[0] >> l.shift & l.mask
		if bytes.IndexByte([]byte(l.unread), kind) >= 0 {
			return nil, errInterleaved
		} else if len(p.Payload) < 3 { // no slice, and no parameter set
			return nil, nil
		}
		flags := p.Payload[l.header]
		unit, err := open.take(p, kind == l.fragment && flags&start == 0)
		switch {
		case err == errUnbegun:
			return nil, err
		case kind == l.aggregate:
			data, malformed := aggregated(p.Payload[l.header:])
			return data, cmp.Or(malformed, err)
		case kind != l.fragment:
			return withStartCodes(p.Payload), err
		case unit == nil:
			unit = bytes.Clone(p.Payload[:l.header])
			unit[0] = unit[0]&^(l.mask<<l.shift) | flags&l.mask<<l.shift
		}
		if unit = append(unit, p.Payload[l.header+1:]...); flags&end == 0 {
			open.unit = unit
			return nil, err
		}
		return withStartCodes(unit), err
	}
}

// aggregated takes units that each follow their length, and may be padded with zeros.
func aggregated(rest []byte) (data []byte, err error) {
	for len(bytes.TrimLeft(rest, "\x00")) > 0 {
		if len(rest) < 2 {
			return nil, errShort
		}
		end := 2 + int(binary.BigEndian.Uint16(rest))
		if end == 2 || end > len(rest) {
			return nil, errShort
		}
		data, rest = append(data, withStartCodes(rest[2:end])...), rest[end:]
	}
	return data, nil
}

// withStartCodes takes a NAL unit. Some cameras put several in its place, with start codes of their own.
func withStartCodes(unit []byte) []byte {
	units := bytes.Split(unit, []byte(startCode))
	for n := range units[:len(units)-1] {
		units[n] = bytes.TrimSuffix(units[n], []byte{0})
	}
	return annexB(units...)
}

// av1Unpacker returns what gives each packet's OBUs, with their sizes (AV1's RTP specification, §4.4).
func av1Unpacker() func(*rtp.Packet) ([]byte, error) {
	const continues, goesOn = 0x80, 0x40
	var open openUnit
	return func(p *rtp.Packet) ([]byte, error) {
		flags, rest := p.Payload[0], p.Payload[1:]
		unit, err := open.take(p, flags&continues != 0)
		if err == errUnbegun {
			return nil, err
		}
		var units [][]byte
		for counted := int(flags >> 4 & 3); len(rest) > 0; unit = nil {
			size, n := uint64(len(rest)), 0
			if len(units)+1 != counted { // the last of a stated number has no length
				if size, n = binary.Uvarint(rest); n <= 0 || size > uint64(len(rest)-n) {
					return nil, errShort
				}
			}
			units, rest = append(units, append(unit, rest[n:][:size]...)), rest[n:][size:]
		}
		if n := len(units); flags&goesOn != 0 && n > 0 {
			open.unit, units = units[n-1], units[:n-1]
		}
		return joinOBUs(units), err
	}
}
