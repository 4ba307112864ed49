package container

import "bytes"

// The names are those of the NUT specification. A frame has no mark, and its length goes by a table in the main header.

const (
	nutFileID    = "nut/multimedia container\x00"
	nutMain      = "NM\x7a\x56\x1f\x5f\x04\xad"
	nutStream    = "NS\x11\x40\x5b\xf2\xf9\xdb"
	nutSyncpoint = "NK\xe4\xad\xee\xca\x45\x69"
	// nutShort is the longest packet whose header has no checksum, and the longest frame whose start may be elided.
	nutShort, nutChecksum = 4096, 4

	flagKey, flagCodedPTS, flagStreamID, flagSizeMSB, flagChecksum, flagReserved = 1, 8, 16, 32, 64, 128
	flagHeaderIdx, flagMatchTime, flagCoded, flagInvalid                         = 1024, 2048, 4096, 8192
)

type nut struct {
	codes       []frameCode
	bases       []TimeBase
	elided      [][]byte // each elision header
	last        nutFrame
	maxDistance int64
	distance    int64 // from the last start code
}

type frameCode struct{ flags, stream, ptsDelta, sizeMul, sizeLSB, reserved, headerIdx int64 }

// nutFrame is what a frame's header says.
type nutFrame struct {
	frameCode
	codedPTS int64
	elided   []byte
	length   int64 // of the header
}

func (n *nut) element(b []byte, first bool) (int64, finding) {
	if first {
		return int64(len(nutFileID)), certain
	} else if b[0] != 'N' {
		return n.frame(b)
	}
	r := nutFields{b: b, at: int64(len(nutMain))}
	forward := r.v()
	if forward > nutShort {
		r.at += nutChecksum
	}
	length := r.at + forward
	switch main := begins(b, nutMain); {
	case forward > longestPacket || !begins(b, "NM", "NS", "NK", "NX", "NI"):
		return 0, none
	case main && length > int64(len(b)):
		return 0, unfinished
	case main:
		r.b = b[:length-nutChecksum]
		n.mainHeader(&r)
	}
	n.distance = length
	return length, certain
}

func (n *nut) mainHeader(r *nutFields) {
	const codes, mostFields, mostElided = 256, 16, 128
	if version := r.v(); version > 3 {
		r.v()
	}
	r.v() // stream_count
	*n = nut{maxDistance: r.v(), elided: [][]byte{nil}}
	for range min(r.v(), codes) {
		n.bases = append(n.bases, TimeBase{r.v(), r.v()})
	}
	const pts, mul, stream, size, reserved, count, headerIdx = 0, 1, 2, 3, 4, 5, 7
	for field := [mostFields]int64{mul: 1}; len(n.codes) < codes && !r.overrun(); {
		flags, given := r.v(), min(r.v(), mostFields)
		field[size], field[reserved] = 0, 0
		for nth := range given {
			field[nth] = r.v()
		}
		if given <= count {
			field[count] = field[mul] - field[size]
		}
		for nth := range min(field[count], codes) {
			if len(n.codes) == 'N' {
				n.codes = append(n.codes, frameCode{flags: flagInvalid})
			}
			n.codes = append(n.codes, frameCode{flags, field[stream], signed(field[pts]), field[mul], field[size] + nth, field[reserved], field[headerIdx]})
		}
	}
	for range min(r.v(), mostElided) {
		n.elided = append(n.elided, bytes.Clone(r.bytes()))
	}
}

func (n *nut) frame(b []byte) (int64, finding) {
	if int(b[0]) >= len(n.codes) || n.codes[b[0]].flags&flagInvalid != 0 || BeginsStream(b) {
		return 0, none
	}
	c, r := n.codes[b[0]], nutFields{b: b, at: 1}
	field := func(flag, otherwise int64) int64 {
		if c.flags&flag == 0 {
			return otherwise
		}
		return r.v()
	}
	c.flags ^= field(flagCoded, 0)
	c.stream = field(flagStreamID, c.stream)
	n.last = nutFrame{frameCode: c}
	if c.flags&flagCodedPTS != 0 {
		n.last.codedPTS = r.long()
	}
	size := c.sizeLSB + c.sizeMul*field(flagSizeMSB, 0)
	field(flagMatchTime, 0)
	if header := field(flagHeaderIdx, c.headerIdx); size <= nutShort && header < int64(len(n.elided)) {
		n.last.elided = n.elided[header]
		size -= int64(len(n.last.elided))
	}
	switch r.skip(field(flagReserved, c.reserved)); {
	case r.overrun():
		return 0, unfinished
	case size < 0 || size > longestPacket || n.distance > 2*n.maxDistance:
		return 0, none
	case c.flags&flagChecksum != 0:
		r.at += nutChecksum
	case size > 2*n.maxDistance:
		return 0, none
	}
	n.distance, n.last.length = n.distance+r.at+size, r.at
	return r.at + size, plausible
}

// nutFields reads numbers of seven bits to a byte. Past the end there are only zeros.
type nutFields struct {
	b  []byte
	at int64
}

// v returns the next, or 2³¹ if it is more.
func (r *nutFields) v() int64 { return min(r.long(), 1<<31) }

// long is for a timestamp, which may be up to 2⁵⁵.
func (r *nutFields) long() (n int64) {
	for r.at++; !r.overrun(); r.at++ {
		b := r.b[r.at-1]
		if n = min(n<<7|int64(b&0x7f), 1<<55); b < 0x80 {
			break
		}
	}
	return n
}

// bytes returns some that follow their length.
func (r *nutFields) bytes() []byte {
	length := r.v()
	r.at += length
	if r.overrun() {
		return nil
	}
	return r.b[r.at-length : r.at]
}

// signed reads a number whose lowest bit is its sign.
func signed(v int64) int64 {
	if v&1 == 0 {
		return -(v >> 1)
	}
	return (v + 1) >> 1
}

func (r *nutFields) skip(fields int64) {
	for ; fields > 0 && !r.overrun(); fields-- {
		r.v()
	}
}

func (r *nutFields) overrun() bool { return r.at > int64(len(r.b)) }
