package upload

import (
	"time"

	"github.com/steadycast/steadycast/internal/units"
	"github.com/steadycast/steadycast/internal/wire"
)

const (
	trainMemory, moment = 5 * time.Second, 70 * time.Millisecond
	yardstick           = units.Bytes(1 << 20)
)

// bottleneck bounds the uplink's rate from above, for free. Packets that leave
// together arrive spread out by the narrowest link on the way. Jitter, batching
// and a policer can all make that look faster than it is; taking the fastest
// recent train means that nothing makes it look slower.
type bottleneck struct {
	fastest, lately units.Least // the time for a yardstick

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
		span = span * time.Duration(yardstick) / time.Duration(b.bytes)
		b.fastest.Add(b.sent, span, trainMemory)
		b.lately.Add(b.sent, span, moment)
	}
	b.sent, b.first, b.last, b.bytes = d.at, at, at, 0
}

// roomy reports whether the very latest trains were much faster than the video.
// A queue is then most likely someone else's, and yielding to it would not
// drain it, only give our share away.
func (b *bottleneck) roomy(video units.Bitrate) bool {
	return b.lately.Known() && yardstick.Over(b.lately.Value()) > video.Times(1.8)
}

// ceiling returns the most that the uplink can be carrying.
func (b *bottleneck) ceiling() units.Bitrate {
	if !b.fastest.Known() {
		return 10 * units.Gbps
	}
	return yardstick.Over(b.fastest.Value())
}
