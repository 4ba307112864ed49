package fragment

import (
	"github.com/steadycast/steadycast/internal/protocol/control"
	"github.com/steadycast/steadycast/internal/transport/link"
)

// mostPartial is how many datagrams may be in parts at once. An older one is lost, as it could have been on the way.
const mostPartial = 32

// joiner puts datagrams together.
type joiner struct {
	partials []partial // by ID; nil until there is a Fragment
}

type partial struct {
	id      uint16
	data    []byte
	missing int
}

// join takes the body of a Fragment, and returns the datagram that it completes, or nil.
func (j *joiner) join(body []byte) []byte {
	f, err := control.ParseFragment(body)
	if err != nil || f.Size > link.MaxDatagram {
		return nil
	}
	if j.partials == nil {
		j.partials = make([]partial, mostPartial)
	}
	p := &j.partials[f.ID%mostPartial]
	if p.id != f.ID || len(p.data) != f.Size || p.missing <= 0 {
		*p = partial{f.ID, append(p.data[:0], make([]byte, f.Size)...), f.Size}
	}
	if p.missing -= copy(p.data[f.Offset:], f.Data); p.missing != 0 {
		return nil
	}
	return p.data
}
