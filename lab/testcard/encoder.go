package testcard

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"
)

// Encoder makes one layer's stream. It is no general encoder: it knows what is
// in the picture, so it only writes the bits (RFC 6386), which costs little.
type Encoder struct {
	frames int
	shown  code
}

// Encode returns the stream's next frame, which is of exactly size bytes unless
// the card alone takes more. The first frame must be a keyframe.
func (e *Encoder) Encode(l Label, keyframe bool, size int) []byte {
	f := frame{Label: l, keyframe: keyframe, before: e.shown, after: newCode(l, e.frames)}
	e.frames, e.shown = e.frames+1, f.after
	data := f.encode(0)
	// The snow overshoots its allowance by up to a block, and the rest of that macroblock.
	const overshoot = 24
	if spare := size - len(data) - overshoot; spare > 0 {
		data = f.encode(spare)
	}
	return append(data, make([]byte, max(0, size-len(data)))...) // decoders read no further than they need
}

// frame is what one frame has to paint.
type frame struct {
	Label
	keyframe      bool
	before, after code
}

// paint is what a macroblock gets.
type paint uint8

const (
	nothing paint = iota
	black
	white
	snow
)

func (f *frame) paintAt(column, row int) paint {
	cells, changed := uint32(timing), uint32(0)
	switch i := slices.Index(codeRows[:], row); {
	case i >= 0:
		cells, changed = f.after[i], f.after[i]^f.before[i]
	case snowRow <= row && row < snowRow+snowRows:
		return snow
	case row != timingRow:
		return nothing
	}
	if !f.keyframe && changed>>column&1 == 0 {
		return nothing
	}
	return black + paint(cells>>column&1)
}

// encode spends about snowBytes on snow. A cell is one macroblock at layer 0.
func (f *frame) encode(snowBytes int) []byte {
	const macroblock = 16
	width, height := columns*macroblock<<f.Layer, 180<<f.Layer
	modes, tokens := newBoolEncoder(), newBoolEncoder()
	random := rand.NewPCG(uint64(f.Stamp), uint64(f.Camera))
	writeHeader(modes, f.keyframe)
	for y := range (height + macroblock - 1) / macroblock {
		for x := range width / macroblock {
			p := f.paintAt(x>>f.Layer, y>>f.Layer)
			if p == snow && snowBytes <= 0 {
				p = nothing
			}
			spent := modes.len() + tokens.len()
			writeModes(modes, f.keyframe, p == nothing, x, y)
			switch p {
			case black, white:
				writeCell(tokens, p == white)
			case snow:
				writeSnow(tokens, random, tokens.len()+snowBytes)
				snowBytes -= modes.len() + tokens.len() - spent
			}
		}
	}

	const interFrame, shown, partitionShift = 0x01, 0x10, 5 // §9.1
	first := modes.finish()
	tag := len(first)<<partitionShift | shown
	if !f.keyframe {
		tag |= interFrame
	}
	data := []byte{byte(tag), byte(tag >> 8), byte(tag >> 16)}
	if f.keyframe {
		data = append(data, 0x9d, 0x01, 0x2a)
		data = binary.LittleEndian.AppendUint16(data, uint16(width))
		data = binary.LittleEndian.AppendUint16(data, uint16(height))
	}
	return slices.Concat(data, first, tokens.finish())
}
