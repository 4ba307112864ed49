package archiver

import (
	"time"

	"github.com/steadycast/steadycast/internal/archive"
)

// A piece that is dated by capture calls each of its frames' times proved. So wherever a frame's own time leaves
// the piece's line, that time prevails over its timestamp, and over what its arrival would suggest.

// leeway is how far a unit's own time may be from the line, and not have left it. A playlist may give its dates in whole seconds.
func (u unit) leeway() time.Duration {
	if u.Segmented && !u.ExactlyDated {
		return time.Second + jitter
	}
	return archive.MaxOverlap
}

// ownStamp returns where a unit's own time of capture lies on a piece's line, if both have one that can be believed.
// A suspectedPause is left to heedReport, which also moves the frames that came before the report.
func (c *cutter) ownStamp(u unit, d *draft) (stamp time.Duration, known bool) {
	captured := u.Captured.Round(0)
	possible := !captured.IsZero() && captured.Sub(u.epoch.Add(u.arrived)) <= archive.MaxOverlap
	if !possible || d.Basis != "capture" || d.fixed.IsZero() || d.pause != nil || c.pause != nil {
		return 0, false
	}
	return d.first + captured.Sub(d.fixed), true
}

// bearsOut reports whether a unit's timestamp is later than the last, by just what its own time is.
func (c *cutter) bearsOut(u unit, d *draft) bool {
	own, known := c.ownStamp(u, d)
	stamp := u.PTS + c.rebase
	return known && !u.unstepped && stamp > c.newest && (own-stamp).Abs() <= u.leeway()-jitter
}

// heedCapture takes a unit that has been put on the line, and returns its timestamp. If it was taken later than that says, the time between is a gap.
// If only the source's clock seems to have been set, a keyframe begins another piece instead: see leavesLine.
func (c *cutter) heedCapture(u unit, d *draft) time.Duration {
	own, known := c.ownStamp(u, d)
	later := own - u.PTS
	waited := u.Segmented || u.arrived-u.PTS-c.offset > later/2
	if !known || later <= u.leeway() || u.unstepped || u.Key && !waited {
		return u.PTS
	}
	if c.rebase, c.onTrial = c.rebase+later, 0; !waited {
		c.offset -= later
	}
	return own
}

// heedSetBack takes a unit that has been put on the line. If it was taken earlier than that says, and no piece can begin
// with it, the source's clock has been set back. Its piece's times are then only estimates.
func (c *cutter) heedSetBack(u unit, d *draft) {
	if own, known := c.ownStamp(u, d); known && !u.Key && !d.Keyless && u.PTS-own > u.leeway() {
		d.Basis = u.basis
	}
}

func (c *cutter) leavesLine(u unit) bool {
	own, known := c.ownStamp(u, c.open)
	return known && (own-u.PTS).Abs() > u.leeway()
}
