package upload

import (
	"time"

	"github.com/steadycast/steadycast/internal/units"
	"github.com/steadycast/steadycast/internal/wire"
)

const (
	trainMemory = 5 * time.Second
	yardstick   = units.Bytes(1 << 20)
)

// bottleneck bounds the uplink's rate from above, for free. Packets that leave
// together arrive spread out by the narrowest link on the way. Jitter, batching
// and a policer can all make that look faster than it is; taking the fastest
// recent train means that nothing makes it look slower.
type bottleneck struct {
	fastest units.Least // the time for a yardstick

	sent        units.Instant // of the train being read
	first, last time.Duration
	bytes       units.Bytes // after its first packet
}

// arrived takes each reported packet, in the order of sending.
func (b *bottleneck) arrived(d departure, at time.Duration) {
	if d.at == b.sent {
		b.bytes += d.size
		b.first, b.last = min(b.first, at), max(b.last, at)
		return
	}
	if b.bytes > 0 {
		span := min(b.last-b.first+wire.Tick, time.Second) // a tick may have been rounded away
		b.fastest.Add(b.sent, span*time.Duration(yardstick)/time.Duration(b.bytes), trainMemory)
	}
	b.sent, b.first, b.last, b.bytes = d.at, at, at, 0
}

// ceiling returns the most that the uplink can be carrying.
func (b *bottleneck) ceiling() units.Bitrate {
	if !b.fastest.Known() {
		return 10 * units.Gbps
	}
	return yardstick.Over(b.fastest.Value())
}
