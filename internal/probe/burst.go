package probe

import (
	"slices"
	"time"

	"github.com/steadycast/steadycast/internal/path"
	"github.com/steadycast/steadycast/internal/units"
)

// burstMemory is how many frames count: five seconds' worth.
const burstMemory = 150

// Bursts measures a link without padding. The packets of a frame that leave
// together arrive spread out by the bottleneck. The zero Bursts is ready to use.
type Bursts struct {
	sent        units.Instant // of the frame being read
	first, last time.Duration
	bytes       units.Bytes // after its first packet
	frames      []spread
}

type spread struct {
	bytes units.Bytes
	over  time.Duration
}

// Take learns from one report.
func (b *Bursts) Take(samples []path.Sample) {
	for _, s := range samples {
		switch {
		case s.Lost || s.Doubtful || s.Train != 0:
		case s.At == b.sent:
			b.bytes, b.first, b.last = b.bytes+units.Bytes(s.Size), min(b.first, s.Arrived), max(b.last, s.Arrived)
		default:
			if b.bytes > 0 {
				b.frames = append(b.frames[max(0, len(b.frames)+1-burstMemory):], spread{b.bytes, max(b.last-b.first, time.Microsecond)})
			}
			b.sent, b.first, b.last, b.bytes = s.At, s.Arrived, s.Arrived, 0
		}
	}
}

// Pooled returns all the frames' bytes over all their time, in which batching cancels out.
func (b *Bursts) Pooled() units.Bitrate {
	var all spread
	for _, f := range b.frames {
		all = spread{all.bytes + f.bytes, all.over + f.over}
	}
	return all.bytes.Over(all.over)
}

// Median returns the rate of the middle frame, which a few stalls cannot move.
func (b *Bursts) Median() units.Bitrate {
	if len(b.frames) == 0 {
		return 0
	}
	var rates []units.Bitrate
	for _, f := range b.frames {
		rates = append(rates, f.bytes.Over(f.over))
	}
	slices.Sort(rates)
	return rates[len(rates)/2]
}
