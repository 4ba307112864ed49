// Package beat gives all relays one clock.
//
// Each of 400 viewers behind an office uplink, probing alone, finds a fast and idle
// link. So they probe together, at times that every relay works out from this clock.
package beat

import (
	"sync/atomic"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
)

// Clock places the wall clock on one relay's monotonic clock. Relays that serve the
// same viewers must agree within about 20 ms, which a Chorus sees to.
// Any goroutine may read it, while one sets it.
type Clock struct{ zero atomic.Int64 }

func (c *Clock) origin() units.Instant          { return units.Instant(c.zero.Load()) }
func (c *Clock) setOrigin(origin units.Instant) { c.zero.Store(int64(origin)) }

// Set says that the wall clock reads wall at now.
func (c *Clock) Set(now units.Instant, wall time.Time) {
	c.setOrigin(now - units.Instant(wall.UnixNano()))
}

// Count returns how many periods have passed since the wall clock's zero, and when the next begins.
func (c *Clock) Count(now units.Instant, period time.Duration) (int64, units.Instant) {
	origin := c.origin()
	n := now.Sub(origin) / period
	return int64(n), origin.Add((n + 1) * period)
}
