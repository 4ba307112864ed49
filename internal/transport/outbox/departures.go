package outbox

import (
	"sync/atomic"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
)

// Departures is when a session's last trains really left. A machine stamps a packet
// when it decides to send it. On a busy relay the write trails that by a millisecond
// or several, and by more as a probe adds to the load, which is just what a queue looks like.
//
// One goroutine at a time adds to it, and the loop may read it meanwhile.
type Departures struct {
	count atomic.Uint32
	ring  [32]atomic.Uint64 // when a train's last packet was decided, and when it left, in microseconds that wrap
}

func micros(t units.Instant) uint32 { return uint32(t / units.Instant(time.Microsecond)) }

// Add notes a train, by when its last packet was decided.
func (d *Departures) Add(decided, leaving units.Instant) {
	n := d.count.Load()
	d.ring[n%uint32(len(d.ring))].Store(uint64(micros(decided))<<32 | uint64(micros(leaving)))
	d.count.Store(n + 1)
}

// Lateness returns the least that a packet's write can have trailed its decision by.
// Too much would have the link seem faster than it ever can be again.
func (d *Departures) Lateness(decided units.Instant) (late time.Duration) {
	count, at := d.count.Load(), micros(decided)
	for back := range min(count, uint32(len(d.ring))) {
		train := d.ring[(count-1-back)%uint32(len(d.ring))].Load()
		if int32(uint32(train>>32)-at) < 0 {
			return late
		}
		late = time.Duration(max(int32(uint32(train)-at), 0)) * time.Microsecond
	}
	return 0 // its own train may be forgotten
}
