package camera

import "sync/atomic"

// pixels is the room for one picture. Encoders share it, so none writes to it.
type pixels struct {
	i420    []byte
	holders atomic.Int32
}

func (p *pixels) hold()    { p.holders.Add(1) }
func (p *pixels) release() { p.holders.Add(-1) }

// buffers uses the room for pictures again. Fresh memory for each one costs page
// faults, for which all of a process's threads can queue on one lock, and a reader
// that waits there makes its source late. An encoder holds at most two, and a reencoder its queue, which bounds them.
type buffers []*pixels

// free returns one that nobody holds. Those of another size are let go.
func (b *buffers) free(size int) *pixels {
	if len(*b) > 0 && len((*b)[0].i420) != size {
		*b = nil
	}
	for _, p := range *b {
		if p.holders.Load() == 0 {
			return p
		}
	}
	p := &pixels{i420: make([]byte, size)}
	*b = append(*b, p)
	return p
}
