package transport

import (
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/transport/link"
)

// Now reads the clock that every Endpoint of this process gives its machine.
func Now() units.Instant { return link.Now() }

// InstantOf returns t on that clock.
func InstantOf(t time.Time) units.Instant { return link.InstantOf(t) }

// TimeOf is the inverse of InstantOf.
func TimeOf(t units.Instant) time.Time { return link.TimeOf(t) }
