package parity

import (
	"encoding/binary"
	"slices"

	"github.com/steadycast/steadycast/internal/protocol/media"
)

// idleAfter is how many packets with no loss or parity among them free a Decoder's memory.
// It outlasts the usual time between keyframes, which may be all that has parity.
const idleAfter = 10000

// equation is a coefficient for each column, and then the sum that they make.
// Only the packets that are missing have coefficients.
type equation [columns + maxSymbol]byte

// Decoder rebuilds one stream's lost packets. It keeps the first few, since a
// stream that has moved from another relay starts with a keyframe and its parity.
// After those it keeps nothing until a packet is lost or parity comes, so it costs
// a viewer on a good link nothing. Parity alone would wake it too late: a sender
// starts when repairs have already stopped. The zero Decoder is ready to use.
type Decoder struct {
	begun   bool
	symbols *[columns][]byte // by sequence number; empty if missing
	newest  uint16
	idle    int
	// equations is in reduced row echelon form, from the oldest packet on. So
	// there is at most one for each column, and a packet that is given up takes
	// only its own with it.
	equations []*equation
	spare     []*equation
}

// Video takes a packet that arrived, and calls found with any that it lets be
// rebuilt. Their payloads are valid until found returns.
func (d *Decoder) Video(p Packet, found func(Packet)) {
	if !d.begun {
		d.rouse(p.Seq)
		d.idle = idleAfter - columns
	}
	if ahead := int16(p.Seq - d.newest); ahead > 1 {
		d.rouse(p.Seq)
	} else if ahead > 0 && d.symbols == nil {
		d.newest = p.Seq
	}
	if d.symbols == nil || symbolHeader+len(p.Payload) > maxSymbol {
		return
	}
	if d.idle++; d.idle > idleAfter {
		*d = Decoder{begun: true, newest: p.Seq}
		return
	}
	column := p.Seq % columns
	if !d.reach(p.Seq, p.Seq) || len(d.symbols[column]) > 0 {
		return
	}
	d.symbols[column] = append(p.appendHeader(d.symbols[column]), p.Payload...)
	if slices.ContainsFunc(d.equations, func(e *equation) bool { return e[column] != 0 }) {
		for _, e := range d.equations {
			d.substitute(e, column)
		}
		d.solve(found)
	}
}

// Parity takes a parity payload, and calls found as Video does.
func (d *Decoder) Parity(payload []byte, found func(Packet)) {
	if len(payload) < Overhead || len(payload) > headerSize+maxSymbol {
		return
	}
	first, count, row := binary.BigEndian.Uint16(payload), uint16(payload[2]), payload[3]
	if count == 0 || count > MaxWindow || row < period {
		return
	}
	d.rouse(first)
	if !d.reach(first, first+count-1) || !d.lacks(first, count) {
		return
	}
	e := d.blank()
	copy(e[columns:], payload[headerSize:])
	for i := range count {
		e[(first+i)%columns] = weight(row, first+i)
		d.substitute(e, (first+i)%columns)
	}
	d.equations = append(d.equations, e)
	d.solve(found)
}

// rouse has packets kept for a while, from seq on if none are yet.
func (d *Decoder) rouse(seq uint16) {
	if d.begun, d.idle = true, 0; d.symbols == nil {
		d.symbols, d.newest = new([columns][]byte), seq
	}
}

// reach moves the columns on to last, and reports whether first is still among them.
func (d *Decoder) reach(first, last uint16) bool {
	if ahead := int16(last - d.newest); ahead > columns || ahead < -idleAfter {
		d.newest = last - columns
	}
	for int16(last-d.newest) > 0 {
		d.newest++
		column := d.newest % columns
		d.symbols[column] = d.symbols[column][:0]
		d.drop(func(e *equation) bool { return e[column] != 0 })
	}
	return d.newest-first < columns
}

func (d *Decoder) lacks(first, count uint16) bool {
	for i := range count {
		if len(d.symbols[(first+i)%columns]) == 0 {
			return true
		}
	}
	return false
}

// substitute takes a column's packet out of an equation, if it is known.
func (d *Decoder) substitute(e *equation, column uint16) {
	if symbol := d.symbols[column]; len(symbol) > 0 && e[column] != 0 {
		field.GalMulSliceXor(e[column], symbol, e[columns:][:len(symbol)])
		e[column] = 0
	}
}

// solve does Gauss-Jordan elimination, and hands over each packet that is left
// alone in an equation.
func (d *Decoder) solve(found func(Packet)) {
	var pivots [columns]uint16
	rank := 0
	for seq := d.newest - columns + 1; seq != d.newest+1; seq++ {
		column, rest := seq%columns, d.equations[rank:]
		i := slices.IndexFunc(rest, func(e *equation) bool { return e[column] != 0 })
		if i < 0 {
			continue
		}
		pivot := rest[i]
		rest[0], rest[i] = pivot, rest[0]
		if pivot[column] != 1 {
			field.GalMulSlice(inverse(pivot[column]), pivot[:], pivot[:])
		}
		for _, e := range d.equations {
			if e != pivot && e[column] != 0 {
				field.GalMulSliceXor(e[column], pivot[:], e[:])
			}
		}
		pivots[rank] = seq
		rank++
	}
	for i, e := range d.equations[:rank] {
		column := pivots[i] % columns
		if e[column] = 0; e.isSpent() {
			d.rebuild(pivots[i], e[columns:], found)
		} else {
			e[column] = 1
		}
	}
	d.drop((*equation).isSpent)
}

func (e *equation) isSpent() bool { return [columns]byte(e[:]) == [columns]byte{} }

func (d *Decoder) rebuild(seq uint16, symbol []byte, found func(Packet)) {
	size := symbolHeader + int(binary.BigEndian.Uint16(symbol))
	if size > maxSymbol {
		return
	}
	d.symbols[seq%columns] = append(d.symbols[seq%columns], symbol[:size]...)
	found(Packet{
		Seq: seq, PayloadType: symbol[2] & 0x7f, Marker: symbol[2]&0x80 != 0,
		Timestamp: media.Timestamp(binary.BigEndian.Uint32(symbol[3:])), Payload: symbol[symbolHeader:size],
	})
}

func (d *Decoder) drop(unwanted func(*equation) bool) {
	d.equations = slices.DeleteFunc(d.equations, func(e *equation) bool {
		if !unwanted(e) {
			return false
		}
		d.spare = append(d.spare, e)
		return true
	})
}

func (d *Decoder) blank() *equation {
	if len(d.spare) == 0 {
		return new(equation)
	}
	e := d.spare[len(d.spare)-1]
	d.spare, *e = d.spare[:len(d.spare)-1], equation{}
	return e
}

// First returns the sequence number of the first packet that a parity payload covers.
func First(payload []byte) (seq uint16, ok bool) {
	if len(payload) < Overhead {
		return 0, false
	}
	return binary.BigEndian.Uint16(payload), true
}
