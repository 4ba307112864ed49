package bitstream

import (
	"bytes"
	"cmp"
	mathbits "math/bits"
	"slices"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h265"

	"github.com/steadycast/steadycast/internal/camera/intact/hevc"
)

// Defaults are written into a header that does not say such things itself. Decoders guess differently about what is left unsaid,
// and ffmpeg's keeps the colours of an earlier one.
type Defaults struct {
	Matrix    int // its number in ITU-T H.273 §8.3, or 0 for BT.601
	FullRange bool
	// Aspect, if set, is a pixel's width and height, for H.264 and H.265. Each has 16 bits.
	Aspect [2]int
	// InOrder says that no picture is reordered. A decoder that is not told so may hold back as many as it has room for.
	InOrder bool
}

const bt709, unspecified, bt601Matrix = 1, 2, 6

// Apply takes a picture of H.264 with start codes, and returns it or a copy.
func (d Defaults) Apply(picture []byte) []byte {
	return eachSPS(picture, d.fill, func(header byte) (sps, slice bool) {
		kind := h264.NALUType(header & 0x1f)
		return kind == h264.NALUTypeSPS, kind <= h264.NALUTypeIDR
	})
}

// ApplyToH265 is Apply for that. ffmpeg 9 gives a picture that names no colours those of the newest SPS, which may be of a later picture.
func (d Defaults) ApplyToH265(picture []byte) []byte {
	return eachSPS(picture, d.fillH265, func(header byte) (sps, slice bool) {
		kind := h265.NALUType(header >> 1)
		return kind == h265.NALUType_SPS_NUT, kind < h265.NALUType_VPS_NUT
	})
}

func eachSPS(picture []byte, fill func(sps []byte) []byte, kindOf func(header byte) (sps, slice bool)) []byte {
	var filled []byte // the picture up to copied, once any has changed
	copied := 0
	for at := 0; ; {
		before, rest, found := bytes.Cut(picture[at:], []byte(startCode))
		if !found || len(rest) == 0 {
			break
		}
		at += len(before) + len(startCode)
		isSPS, isSlice := kindOf(rest[0])
		if isSlice { // parameter sets come before those
			break
		} else if !isSPS {
			continue
		}
		sps, _, _ := bytes.Cut(rest, []byte(startCode))
		sps = bytes.TrimRight(sps, "\x00")
		if other := fill(sps); !bytes.Equal(other, sps) {
			filled, copied = append(append(filled, picture[copied:at]...), other...), at+len(sps)
		}
	}
	if filled == nil {
		return picture
	}
	return append(filled, picture[copied:]...)
}

// fillH265 follows H.265 §E.2.1. It leaves an SPS alone that cannot be read, or is of another layer.
func (d Defaults) fillH265(sps []byte) []byte {
	const header, laterFlags = 2, 7
	if len(sps) < header || sps[0]&1|sps[1]>>3 != 0 {
		return sps
	}
	before, ok := hevc.BitsBeforeVUI(sps[header:])
	c := copier{from: Fields{Data: h264.EmulationPreventionRemove(sps), bad: !ok}}
	for n := 0; n < 8*header+before && !c.from.bad; n++ {
		c.flag()
	}
	c.put(1, 1)
	if c.from.Fixed(1) == 1 {
		c.fillVUI(d)
	} else {
		rest := c.from
		c.from = Fields{Data: []byte{0}}
		c.fillVUI(d)
		c.put(0, laterFlags)
		c.from = rest
	}
	if c.copyRest(); c.from.bad {
		return sps
	}
	return escaped(c.to)
}

// fill follows H.264 §E.1.1. It leaves an SPS alone that cannot be read.
func (d Defaults) fill(sps []byte) []byte {
	c := copier{from: Fields{Data: h264.EmulationPreventionRemove(sps)}}
	references := c.copyToVUI()
	if c.from.Fixed(1) == 0 { // so read one that says nothing
		c.from = Fields{Data: []byte{0, 0x40}, bad: c.from.bad}
	}
	c.put(1, 1)
	c.fillVUI(d)
	if d.InOrder {
		c.copyToRestriction()
		c.restrict(references)
	}
	if c.copyRest(); c.from.bad {
		return sps
	}
	return escaped(c.to)
}

// fillVUI copies its start, which is alike in H.264 and H.265.
func (c *copier) fillVUI(d Defaults) {
	const extendedSAR = 255
	stated := c.from.Fixed(1) == 1
	c.putFlag(stated || d.Aspect != [2]int{})
	if !stated && d.Aspect != [2]int{} {
		c.put(extendedSAR, 8)
		c.put(d.Aspect[0], 16)
		c.put(d.Aspect[1], 16)
	} else if stated && c.fixed(8) == extendedSAR {
		c.fixed(16)
		c.fixed(16)
	}
	if c.flag() { // overscan
		c.flag()
	}
	c.fillSignal(d)
}

// fillSignal follows video_signal_type, which MPEG-4 part 2 has too.
func (c *copier) fillSignal(d Defaults) {
	const anyFormat = 5
	format, fullRange, colours := anyFormat, d.FullRange, [...]int{bt709, bt709, cmp.Or(d.Matrix, bt601Matrix)} // primaries, transfer and matrix
	if c.from.Fixed(1) == 1 {
		format, fullRange = c.from.Fixed(3), c.from.Fixed(1) == 1
		if c.from.Fixed(1) == 1 {
			for i := range colours {
				if named := c.from.Fixed(8); named != unspecified {
					colours[i] = named
				}
			}
		}
	}
	c.put(1<<3|format, 4)
	c.putFlag(fullRange)
	c.put(1<<24|colours[0]<<16|colours[1]<<8|colours[2], 25)
}

// copyToRestriction follows §E.1.1 and §E.1.2, from the chroma's location.
func (c *copier) copyToRestriction() {
	if c.flag() {
		c.golombs(2)
	}
	if timed := c.flag(); timed {
		for range 4 {
			c.fixed(16)
		}
		c.flag()
	}
	var buffered bool
	for range 2 {
		if !c.flag() {
			continue
		}
		buffered = true
		schedules := c.golombs(1) + 1
		c.fixed(8)
		for ; schedules > 0 && !c.from.bad; schedules-- {
			c.golombs(2)
			c.flag()
		}
		c.fixed(10)
		c.fixed(10)
	}
	if buffered {
		c.flag()
	}
	c.flag()
}

// restrict says that no picture is reordered, and that only so many references are kept.
func (c *copier) restrict(references int) {
	c.put(1, 1)
	if c.from.Fixed(1) == 1 {
		c.flag()
		c.golombs(4)
		c.from.Golomb()
		c.from.Golomb()
	} else {
		c.put(1, 1)
		for _, unlimited := range []int{0, 0, 15, 15} { // a picture's and a macroblock's bytes, and the lengths of motion
			c.putGolomb(unlimited)
		}
	}
	c.putGolomb(0)
	c.putGolomb(references)
}

// copier writes the fields that it reads, and any others between them.
type copier struct {
	from    Fields
	to      []byte
	written int // bits
}

func (c *copier) put(value, width int) {
	for bit := width - 1; bit >= 0; bit-- {
		if c.written%8 == 0 {
			c.to = append(c.to, 0)
		}
		c.to[c.written/8] |= byte(value>>bit&1) << (7 - c.written%8)
		c.written++
	}
}

func (c *copier) putFlag(set bool) {
	if set {
		c.put(1, 1)
	} else {
		c.put(0, 1)
	}
}

func (c *copier) putGolomb(value int) { c.put(value+1, 2*mathbits.Len(uint(value+1))-1) }

func (c *copier) fixed(width int) int {
	value := c.from.Fixed(uint32(width))
	c.put(value, width)
	return value
}

func (c *copier) flag() bool { return c.fixed(1) == 1 }

// golombs copies so many codes, signed or not, and returns the last as unsigned.
func (c *copier) golombs(count int) (value int) {
	for ; count > 0 && !c.from.bad; count-- {
		value = c.from.Golomb()
		c.putGolomb(value)
	}
	return value
}

// copyRest ends with the stop bit.
func (c *copier) copyRest() {
	data := bytes.TrimRight(c.from.Data, "\x00")
	if len(data) == 0 {
		return
	}
	end := 8*len(data) - mathbits.TrailingZeros8(data[len(data)-1])
	c.from.bad = c.from.bad || c.from.at >= end
	for c.from.at < end && !c.from.bad {
		c.flag()
	}
}

// copyToVUI follows §7.3.2.1.1, from the unit's header. It returns the most reference frames.
func (c *copier) copyToVUI() (references int) {
	profile := c.fixed(16) & 0xff
	c.fixed(16) // constraints and level
	c.golombs(1)
	if slices.Contains([]int{100, 110, 122, 244, 44, 83, 86, 118, 128, 138, 139, 134, 135}, profile) {
		lists := 8
		if chroma := c.golombs(1); chroma == 3 {
			c.flag()
			lists = 12
		}
		c.golombs(2) // depths
		c.flag()
		if c.flag() {
			c.copyScalingLists(lists)
		}
	}
	c.golombs(1)
	switch orderType := c.golombs(1); orderType {
	case 0:
		c.golombs(1)
	case 1:
		c.flag()
		c.golombs(c.golombs(3))
	}
	references = c.golombs(1)
	c.flag()
	c.golombs(2) // size
	if framesOnly := c.flag(); !framesOnly {
		c.flag()
	}
	c.flag()
	if cropped := c.flag(); cropped {
		c.golombs(4)
	}
	return references
}

// copyScalingLists follows §7.3.2.1.1.1.
func (c *copier) copyScalingLists(lists int) {
	for list := range lists {
		if !c.flag() {
			continue
		}
		size := 16
		if list >= 6 {
			size = 64
		}
		for scale := 8; size > 0 && scale%256 != 0; size-- {
			if code := c.golombs(1); code%2 == 1 {
				scale += (code + 1) / 2
			} else {
				scale -= code / 2
			}
		}
	}
}

// escaped keeps a unit's bytes from looking like a start code (§7.4.1).
func escaped(raw []byte) (unit []byte) {
	for _, b := range raw {
		if b <= 3 && bytes.HasSuffix(unit, []byte{0, 0}) {
			unit = append(unit, 3)
		}
		unit = append(unit, b)
	}
	return unit
}
