package path

import (
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
)

const (
	busyMemory = 150 * time.Millisecond
	// A wait this long, and this many times the one before, is the link
	// standing still. A radio does that and then carries on at full speed.
	hiccup, hiccupRatio = 60 * time.Millisecond, 4
)

// Busy measures the bottleneck while it has a queue. Only then is the spacing
// of arrivals the link's own, and not the sender's.
type Busy struct {
	// For is how long the link has been serving this queue, hiccups aside.
	For     time.Duration
	served  fading
	lastGap time.Duration
}

// Rate returns how fast the queue is being served, or zero if there is none.
func (b *Busy) Rate() units.Bitrate {
	if b.For < 10*time.Millisecond {
		return 0
	}
	return b.served.rate()
}

// add takes a packet that arrived gap after the one before it.
//
// Packets that are kept in order wait for one that the queue has dropped, and then arrive
// all at once. The link was serving them meanwhile, so that wait is no hiccup.
func (b *Busy) add(s *Sample, gap, usual, margin time.Duration, ordered bool) {
	stoodStill := gap > hiccup && gap > hiccupRatio*b.lastGap
	heldBack := ordered && b.Rate() != 0
	switch waitedBehind := s.Queue-gap > usual+margin/2; {
	case s.Queue <= usual+margin:
		*b = Busy{}
	case waitedBehind && !stoodStill, heldBack && stoodStill:
		b.served.add(units.Bytes(s.Size), gap, busyMemory)
		b.For += gap
	}
	b.lastGap = gap
}
