package encode

import "sync/atomic"

// Pixels is the room for one picture. Encoders share it, so none writes to it.
type Pixels struct {
	I420    []byte
	holders atomic.Int32
}

// Hold keeps them from being used again.
func (p *Pixels) Hold() { p.holders.Add(1) }

// Release follows each Hold.
func (p *Pixels) Release() { p.holders.Add(-1) }

// Buffers uses the room for pictures again. Fresh memory for each one costs page
// faults, for which all of a process's threads can queue on one lock, and a reader
// that waits there makes its source late. An encoder holds at most two, and a reencoder its queue, which bounds them.
type Buffers []*Pixels

// Free returns one that nobody holds. Those of another size are let go.
func (b *Buffers) Free(size int) *Pixels {
	if len(*b) > 0 && len((*b)[0].I420) != size {
		*b = nil
	}
	for _, p := range *b {
		if p.holders.Load() == 0 {
			return p
		}
	}
	p := &Pixels{I420: make([]byte, size)}
	*b = append(*b, p)
	return p
}
