package gcc

import (
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
)

// The draft steps on every report. At twenty reports a second, one of the base
// layer's holds two or three packets, and a single loss would read as 40%.
const (
	lossInterval = 200 * time.Millisecond
	lossPackets  = 20
)

// lossController is the loss-based controller of §6.
type lossController struct {
	rate          units.Bitrate
	packets, lost int
	stepped       units.Instant
}

func (c *lossController) count(lost bool) {
	c.packets++
	if lost {
		c.lost++
	}
}

func (c *lossController) update(now units.Instant, delayBased units.Bitrate) {
	if c.packets < lossPackets || now.Sub(c.stepped) < lossInterval {
		return
	}
	switch loss := float64(c.lost) / float64(c.packets); {
	case loss < 0.02:
		c.rate = c.rate.Times(1.05)
	case loss > 0.10:
		c.rate = c.rate.Times(1 - loss/2)
	}
	c.rate = max(min(c.rate, delayBased), minRate)
	c.packets, c.lost, c.stepped = 0, 0, now
}
