package archiver

import (
	"slices"
	"time"

	"github.com/steadycast/steadycast/internal/archive"
)

// steady returns a unit's timestamp on a line that does not jump. After a jump, its arrival says how much time has passed.
func (c *cutter) steady(u unit, d *draft, ahead time.Duration) time.Duration {
	const mostReordered, slack = 17, time.Second
	stamp, step := u.PTS+c.rebase, d.step
	back := stamp <= c.newest && u.Key || c.newest-stamp > pieceLength ||
		stamp <= c.overtaken && c.newest-stamp > max(slack, mostReordered*step)
	forward := stamp-c.newest > max(slack, mostReordered*step) && stamp-ahead+c.offset-u.arrived > slack
	switch {
	case back || forward:
		stamp = max(c.newest+step, u.arrived-c.offset)
	case !c.inOrder(u):
		return stamp
	case c.stepped(u, d, stamp):
		if waited := u.arrived + u.Held - c.arrived; isHole(waited, step) {
			step = waited
		}
		stamp = c.newest + step
	default: // one that is only a little out must not be shown before the last
		return max(stamp, c.newest+ms)
	}
	c.rebase = stamp - u.PTS
	return stamp
}

// inOrder reports whether the stream is known to have no B-frames, which would pass for small jumps.
func (c *cutter) inOrder(u unit) bool {
	const settles = 2 * time.Second // until when a server may send an old keyframe, and then go on from the present
	return u.arrived-c.began > settles && !c.reordered
}

// stepped reports whether a timestamp has left its line by a small step, as when the source's clock is corrected.
func (c *cutter) stepped(u unit, d *draft, stamp time.Duration) bool {
	const jitter = 100 * ms
	if stamp <= c.newest {
		return u.arrived+u.Held-c.arrived+c.newest-stamp > jitter
	}
	// It cannot have been taken after it came.
	early := min(c.offset, d.quickest) - (u.arrived - stamp)
	return early > archive.MaxOverlap && stamp-c.newest-d.step > archive.MaxOverlap && (d.knowsStep() || c.closed != nil)
}

// sentAhead returns how long before it is shown a unit is decoded, if that spans a pause. A sender that goes by those times sends it before the pause.
func (u unit) sentAhead(step time.Duration) time.Duration {
	if ahead := u.PTS - u.DTS; !u.NoDTS && ahead > max(archive.MaxOverlap, 8*step) && ahead < pieceLength {
		return ahead
	}
	return 0
}

// firstMissing returns the time in the open piece of the earliest frame that can be the next. That is a B-frame's, if the newest has left room for one.
func (c *cutter) firstMissing() time.Duration {
	d := c.open
	times, at := slices.Clone(d.written[max(0, len(d.written)-32):]), c.overtaken-d.first
	for _, f := range d.pending {
		times = append(times, f.At)
	}
	if slices.Sort(times); c.reordered {
		for _, next := range times {
			if next-at > d.step*3/2 {
				return at + d.step
			}
			at = max(at, next)
		}
	}
	return c.newest - d.first + d.step
}
