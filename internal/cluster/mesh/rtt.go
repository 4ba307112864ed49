package mesh

import (
	"iter"
	"time"

	"github.com/steadycast/steadycast/internal/protocol/session"
)

// RoundTrips yields each peer's that has been measured. One may include the wait for an acknowledgement, of up to 20 ms.
func (m *Mesh) RoundTrips() iter.Seq2[session.Address, time.Duration] {
	return func(yield func(session.Address, time.Duration) bool) {
		for _, l := range m.links {
			if l.peer != "" && l.stream.rtt > 0 && !yield(l.peer, l.stream.rtt) {
				return
			}
		}
	}
}
