package link

import (
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
)

// origin is an hour before the process began, so that the zero Instant is long ago.
var origin = time.Now().Add(-time.Hour)

// Now reads the clock that every Endpoint of this process gives its machine.
func Now() units.Instant { return units.Instant(time.Since(origin)) }

// InstantOf returns t on that clock.
func InstantOf(t time.Time) units.Instant { return units.Instant(t.Sub(origin)) }

// TimeOf is the inverse of InstantOf.
func TimeOf(t units.Instant) time.Time { return origin.Add(time.Duration(t)) }
