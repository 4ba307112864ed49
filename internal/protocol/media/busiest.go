package media

import (
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
)

// busiest is the most payload that a track has really been given in a second. Unlike a
// Rung, it rests on nothing that a camera says, not even its timestamps.
type busiest struct {
	began, mostAt units.Instant // the present second, and the busiest
	bytes, most   units.Bytes
}

func (b *busiest) add(now units.Instant, size units.Bytes) {
	if now.Sub(b.began) >= time.Second {
		b.began, b.bytes = now, 0
	}
	if b.bytes += size; b.bytes > b.at(now) {
		b.most, b.mostAt = b.bytes, now
	}
}

func (b *busiest) at(now units.Instant) units.Bytes {
	if now.Sub(b.mostAt) > busyMemory {
		return 0
	}
	return b.most
}

// BusiestSecond returns the most that any one layer has lately brought in a second.
func (c *Camera) BusiestSecond(now units.Instant) (most units.Bytes) {
	for l := range c.Tracks {
		most = max(most, c.Tracks[l].busiest.at(now))
	}
	return most
}
