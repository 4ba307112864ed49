// Package clump learns how much a path can take at one go.
//
// Packets that leave together share a system call and the cache misses of
// finding their session, which is most of what they cost. Pacing them apart is
// for paths on which a clump would queue or be dropped. On the others it only
// adds work and delay.
package clump

import (
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
)

const (
	// harmless is a queue that no estimator takes notice of.
	harmless = 6 * time.Millisecond
	// most is all three layers of an ordinary frame. A keyframe is still paced.
	most units.Bytes = 28_000
	// step is one packet, so that finding a limit costs no more than one.
	step units.Bytes = 1300
	// After a queue the limit stays put briefly. A policer warns of nothing
	// before it drops, so a loss is remembered for long.
	afterQueue, afterLoss = time.Second, time.Minute
)

// Limit is the most bytes that a sender may let go at once, whatever its pace.
// It grows only a step beyond a clump that has arrived unharmed. The zero Limit
// allows none.
type Limit struct {
	size units.Bytes
	held units.Instant // it does not grow on packets sent before this

	sent  units.Instant // of the clump being reported
	bytes units.Bytes   // of that clump so far
}

// Bytes returns the limit.
func (l *Limit) Bytes() units.Bytes { return l.size }

// Arrived takes a packet that waited queue on its way. Packets come in the order
// of their sending.
func (l *Limit) Arrived(sent units.Instant, size units.Bytes, queue time.Duration) {
	if sent != l.sent {
		l.sent, l.bytes = sent, 0
	}
	l.bytes += size
	switch {
	case queue > harmless:
		l.size, l.held = max(l.size-step, 0), max(l.held, sent.Add(afterQueue))
	case sent >= l.held:
		l.size = max(l.size, min(l.bytes+step, most))
	}
}

// Lost takes a packet that did not arrive.
func (l *Limit) Lost(sent units.Instant) { l.size, l.held = 0, sent.Add(afterLoss) }
