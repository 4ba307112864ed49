package container

import (
	"encoding/binary"
	"math/big"
	"slices"
)

// nutVideo reads the elements that its chain has found.
type nutVideo struct {
	nut
	stream  int64
	base    TimeBase
	shift   int64 // how many low bits of a timestamp a frame gives, as a rule
	lastPTS int64
}

func (n *nutVideo) take(d *Demuxer, element []byte) error {
	if !d.begun {
		return nil
	}
	if element[0] != 'N' {
		return n.takeFrame(d, element)
	}
	r := nutFields{b: element, at: int64(len(nutMain))}
	if r.v() > nutShort {
		r.at += nutChecksum
	}
	switch bases := int64(len(n.bases)); {
	case begins(element, nutStream) && d.Format == nil:
		return n.describe(d, &r)
	case begins(element, nutSyncpoint) && d.Format != nil && bases > 0:
		stamp := r.long()
		n.lastPTS = rescale(stamp/bases, n.bases[stamp%bases], n.base)
	}
	return nil
}

// rescale rounds down, as NUT's writer has.
func rescale(ticks int64, from, to TimeBase) int64 {
	if from.Ticks == 0 || to.Seconds == 0 {
		return 0
	}
	product := new(big.Int).Mul(big.NewInt(ticks), big.NewInt(from.Seconds*to.Ticks))
	return product.Div(product, big.NewInt(from.Ticks*to.Seconds)).Int64()
}

// describe takes a stream's header.
func (n *nutVideo) describe(d *Demuxer, r *nutFields) error {
	const video, mostBits = 0, 16
	stream, class, tag, base := r.v(), r.v(), string(r.bytes()), r.v()
	if class != video || base >= int64(len(n.bases)) {
		return nil
	}
	n.stream, n.base, n.shift = stream, n.bases[base], min(r.v(), mostBits)
	r.skip(3) // max_pts_distance, decode_delay and stream_flags
	f := Format{Container: NUT, Codec: codecOf(tag), Tag: tag, Extra: r.bytes()}
	f.Width, f.Height, f.Aspect = int(r.v()), int(r.v()), [2]int{int(r.v()), int(r.v())}
	return d.begin(f)
}

func (n *nutVideo) takeFrame(d *Demuxer, element []byte) error {
	f, whole := n.last, int64(1)<<n.shift
	switch {
	case d.Format == nil:
		return ErrOther
	case f.stream != n.stream:
		return nil
	case f.flags&flagCodedPTS == 0:
		n.lastPTS += f.ptsDelta
	case f.codedPTS >= whole:
		n.lastPTS = f.codedPTS - whole
	default:
		least := n.lastPTS - (whole-1)/2
		n.lastPTS = least + (f.codedPTS-least)&(whole-1)
	}
	data, pts := element[f.length:], n.base.Time(n.lastPTS)
	if len(f.elided) > 0 {
		data = slices.Concat(f.elided, data)
	}
	return d.packet(Packet{Data: data, PTS: pts, DTS: pts, NoDTS: true, Key: f.flags&flagKey != 0})
}

// A decoder is fed NUT if its codec needs more than IVF can say. This is version 4, for a pipe: it needs no further syncpoints.

const nutShift, nutFrameCode = 7, 0

// NUTHeader begins a stream of one video, whose timestamps count so many ticks a second.
func NUTHeader(f *Format, ticksPerSecond int) []byte {
	const version, minorVersion, streams, maxDistance, bases, forAPipe = 4, 1, 1, 1 << 15, 1, 2
	const flags, fields, sizeMul, codes = flagCoded | flagCodedPTS | flagSizeMSB | flagChecksum, 6, 1, 255
	main := appendNUT(nil, version, minorVersion, streams, maxDistance, bases, 1, int64(ticksPerSecond))
	main = appendNUT(main, flags, fields, 0, sizeMul, 0, 0, 0, codes)
	main = appendNUT(main, 0, forAPipe) // after no elision header
	tag := (f.Tag + "\x00\x00\x00\x00")[:4]
	stream := append(appendNUT(nil, 0, 0, int64(len(tag))), tag...)
	stream = append(appendNUT(stream, 0, nutShift, 0, 0, 0, int64(len(f.Extra))), f.Extra...)
	stream = appendNUT(stream, int64(f.Width), int64(f.Height), 0, 0, 0)
	return slices.Concat([]byte(nutFileID), nutPacket(nutMain, main), nutPacket(nutStream, stream), nutPacket(nutSyncpoint, appendNUT(nil, 0, 0)))
}

// NUTFrame returns what comes before a picture of so many bytes. NUT has no timestamp below zero.
func NUTFrame(ticks int64, key bool, size int) []byte {
	var flags int64
	if key {
		flags = flagKey
	}
	return withChecksum(appendNUT([]byte{nutFrameCode}, flags, max(0, ticks)+1<<nutShift, int64(size)))
}

func nutPacket(startCode string, body []byte) []byte {
	body = withChecksum(body)
	header := appendNUT([]byte(startCode), int64(len(body)))
	if len(body) > nutShort {
		header = withChecksum(header)
	}
	return append(header, body...)
}

func appendNUT(b []byte, numbers ...int64) []byte {
	for _, n := range numbers {
		for shift := 56; shift > 0; shift -= 7 {
			if n>>shift > 0 {
				b = append(b, byte(n>>shift)|0x80)
			}
		}
		b = append(b, byte(n)&0x7f)
	}
	return b
}

// withChecksum appends a CRC-32 that begins at zero and is not reflected, so that hash/crc32 cannot make it.
func withChecksum(b []byte) []byte {
	const polynomial = 0x04c11db7
	var sum uint32
	for _, next := range b {
		sum ^= uint32(next) << 24
		for range 8 {
			sum = sum<<1 ^ sum>>31*polynomial
		}
	}
	return binary.BigEndian.AppendUint32(b, sum)
}
