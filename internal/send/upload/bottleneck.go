package upload

import (
	"math"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/bwe/path"
)

// trainMemory is counted in the trains' own time on the link, so a link that has
// slowed is soon known by its new rate alone.
// Where trains are few, the time between them counts for one part in aging.
const trainMemory, aging = 120 * time.Millisecond, 10

// tick is the error that the reports' resolution of 250 µs leaves in a train's length, at the least.
const tick = 125 * time.Microsecond

// unbounded stands for a rate of which nothing is known.
const unbounded = 10 * units.Gbps

// bottleneck measures the uplink's whole rate, for free. Packets that leave
// together arrive spread out by the narrowest link on the way, and nobody else's
// come between them. A policer does not show.
type bottleneck struct {
	// Fading sums over trains: of bytes after the first packet, of the seconds
	// that they took, and of the squares of those seconds' errors.
	bytes, seconds, scatter float64

	at units.Instant // of the newest

	first, last path.Sample // of the train being read
	behind      units.Bytes
}

// add takes each reported packet, in the order of sending.
func (b *bottleneck) add(s *path.Sample) {
	if !s.Lost && !b.last.Lost && s.At == b.first.At && s.Arrived >= b.last.Arrived {
		b.last, b.behind = *s, b.behind+units.Bytes(s.Size)
		return
	}
	if b.behind > 0 {
		took := min(b.last.Arrived-b.first.Arrived, trainMemory)
		weight := kept(max(took, b.first.At.Sub(b.at)/aging), trainMemory)
		b.bytes, b.seconds, b.at = weight*b.bytes+float64(b.behind), weight*b.seconds+took.Seconds(), b.first.At
		off := took.Seconds() - float64(b.behind)*b.seconds/b.bytes
		b.scatter = weight*weight*b.scatter + off*off + tick.Seconds()*tick.Seconds()
	}
	b.first, b.last, b.behind = *s, *s, 0
}

// rate returns the best guess.
func (b *bottleneck) rate() units.Bitrate { return b.over(b.seconds) }

// ceiling returns the most that the rate can be, for all that jitter and batching hide.
func (b *bottleneck) ceiling() units.Bitrate { return b.over(b.seconds - 2*math.Sqrt(b.scatter)) }

// floor returns the least.
func (b *bottleneck) floor() units.Bitrate { return b.over(b.seconds + 2*math.Sqrt(b.scatter)) }

func (b *bottleneck) over(seconds float64) units.Bitrate {
	if seconds <= 0 {
		return unbounded
	}
	return units.Bitrate(min(8*b.bytes/seconds, float64(unbounded)))
}
