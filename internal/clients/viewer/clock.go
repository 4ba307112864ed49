package viewer

import (
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
)

// Slept says that the viewer's clock has stood still for a time, at some point before now. Deliver may call it.
func (v *Viewer) Slept(now units.Instant, d time.Duration) {
	v.gate.Slept(now, d)
	v.proof.slept(d)
}

// Dates reports whether the viewer can tell a frame's age. It ceases to when its bound on the camera's clock is disproved.
func (v *Viewer) Dates() bool { return v.gate.Dates() }

// Hasten has a frame that is held back let go so much younger than its Config's Lead asks.
func (v *Viewer) Hasten(d time.Duration) { v.gate.Lead = v.config.Lead + d }
