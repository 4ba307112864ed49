package feed

import (
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
)

// bottleneck is a model of the queue on the viewer's link.
//
// Reports tell of that queue a round trip late, and on a long path parity or a probe can use
// up a frame's time in less. So the feed plays what it has sent since through a queue of its
// own. Each report starts that afresh, so a rate that is a little out does no lasting harm.
type bottleneck struct {
	rate units.Bitrate // zero while nothing depends on the model
	free units.Instant // when the link will have served all that was sent
}

func (b *bottleneck) sent(now units.Instant, size units.Bytes) {
	if b.rate != 0 {
		b.free = max(b.free, now).Add(b.rate.TimeFor(size))
	}
}

// wait returns the queueing delay in store for a packet sent now.
func (b *bottleneck) wait(now units.Instant) time.Duration { return max(0, b.free.Sub(now)) }

// modelBottleneck starts the model from the newest report.
func (pc *pacing) modelBottleneck() {
	b, g := &pc.bottleneck, &pc.link.Gauge
	switch *b = (bottleneck{}); {
	case pc.protection.byChance():
		b.rate = pc.protection.room.link
	case pc.plan.decision.Bearable != 0 && pc.plan.linkIsLimit():
		b.rate = pc.link.capacity()
	default:
		return
	}
	const mostJitter = 8 * time.Millisecond // on a thin link the rest of what passes for jitter is our own queue
	b.free = pc.link.Ledger.Acked().Add(g.Queue - min(2*g.Held(), mostJitter))
	for p := range pc.link.Ledger.Pending() {
		b.sent(p.At, units.Bytes(p.Size))
	}
}
