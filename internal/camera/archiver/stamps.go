package archiver

import (
	"slices"
	"time"

	"github.com/steadycast/steadycast/internal/archive"
)

// jitter is how far a timestamp may be from its line without having left it.
const jitter = 100 * ms

// A timestamp that is out by more than leastJump, and than mostReordered frames, has jumped.
const mostReordered, leastJump = 17, time.Second

// steady returns a unit's timestamp on a line that does not jump. After a jump, its arrival says how much time has passed.
func (c *cutter) steady(u unit, d *draft) time.Duration {
	if u.unstepped {
		return u.PTS + c.oldRebase
	}
	if c.bearsOut(u, d) {
		c.squeezing, c.lastStamp = false, u.PTS
		return u.PTS + c.rebase
	}
	c.undoStep(u, d.step)
	stamp, step := u.PTS+c.rebase, d.step
	// The last may be the one that was out, and a little ahead.
	overshot := !c.reordered && stamp <= c.newest && c.newest-stamp < leastJump && (c.squeezing && u.PTS > c.lastStamp || stamp > c.overtaken && c.newest-c.overtaken > step*3/2)
	switch c.squeezing, c.lastStamp = overshot, u.PTS; {
	case c.squeezing:
		return c.newest + ms
	case c.jumps(u, step) && c.inBacklog(u, step): // so its arrival says nothing
		stamp = c.newest + step
	case c.jumps(u, step):
		stamp = max(c.newest+step, u.arrived-c.offset)
	case c.reordered || !c.isSettled(u):
		return stamp
	case c.stepped(u, d, stamp):
		if waited := u.arrived + u.Held - c.arrived; isHole(waited, step) {
			step = waited
		}
		stamp = c.newest + step
	default: // one that is only a little out must not be shown before the last
		return max(stamp, c.newest+ms)
	}
	if c.onTrial == 0 {
		c.oldRebase, c.onTrial = c.rebase, witnesses
	}
	c.rebase = stamp - u.PTS
	return stamp
}

func (c *cutter) jumps(u unit, step time.Duration) bool {
	stamp, far := u.PTS+c.rebase, max(leastJump, mostReordered*step)
	back := stamp <= c.newest && u.Key || c.newest-stamp > pieceLength || stamp <= c.overtaken && c.newest-stamp > far
	return back || stamp-c.newest > far && stamp-u.sentAhead(step)+c.offset-u.arrived > leastJump
}

// inBacklog reports whether a unit has come straight after one that was late.
func (c *cutter) inBacklog(u unit, step time.Duration) bool {
	return !isHole(u.arrived+c.held-c.arrived, step) && u.arrived-c.offset-c.newest-step > leastJump/2
}

// undoStep goes back to the line from before a jump, if one of the next frames does. It was only an odd timestamp.
// So it does if one comes just when that line says, and late by the new one: the jump was a pause, of which one frame had been sent ahead.
func (c *cutter) undoStep(u unit, step time.Duration) {
	if c.onTrial == 0 {
		return
	}
	miss := func(rebase time.Duration) time.Duration { return (u.PTS + rebase - c.newest - step).Abs() }
	late := u.arrived - u.PTS - c.offset
	paused := c.oldRebase > c.rebase && (late-c.oldRebase).Abs() < min(archive.MaxOverlap, (c.oldRebase-c.rebase)/4)
	if c.onTrial--; paused || !c.reordered && miss(c.oldRebase) < min(miss(c.rebase), step+jitter) {
		c.rebase, c.onTrial = c.oldRebase, 0
	}
}

// isSettled reports whether a unit is late enough in its connection to show a small step.
func (c *cutter) isSettled(u unit) bool {
	const settles = 2 * time.Second // until when a server may send an old keyframe, and then go on from the present
	return u.arrived-c.began > settles
}

// stepped reports whether a timestamp has left its line by a small step, as when the source's clock is corrected.
func (c *cutter) stepped(u unit, d *draft, stamp time.Duration) bool {
	if stamp <= c.newest {
		return c.newest-stamp > jitter || c.newest+d.step-stamp > 2*jitter
	}
	// It cannot have been taken after it came.
	early := min(c.offset, d.quickest) - (u.arrived - stamp)
	return early > jitter && stamp-c.newest-d.step > jitter && (d.knowsStep() || c.closed != nil) && !c.maySkip(u, d)
}

// maySkip reports whether a late encoder may have left out the frames before a keyframe, to catch up. That
// looks like a step, but that the keyframe comes after fewer frames than the last did, or whole intervals later.
func (c *cutter) maySkip(u unit, d *draft) bool {
	gap := u.PTS + c.rebase - c.newest
	skipped := int((gap - d.step/2) / d.step)
	return u.Key && d.predicted && gap <= time.Second && (c.sinceKey != c.keyInterval || skipped%c.keyInterval == 0)
}

// sentAhead returns how long before it is shown a unit is decoded, if that spans a pause. A sender that goes by those times sends it before the pause.
func (u unit) sentAhead(step time.Duration) time.Duration {
	if ahead := u.PTS - u.DTS; !u.NoDTS && ahead > max(archive.MaxOverlap, 8*step) && ahead < pieceLength {
		return ahead
	}
	return 0
}

// firstMissing returns the time in the open piece of the earliest frame that can be the next. That is a B-frame's, if the newest has left room for one.
func (c *cutter) firstMissing(more ...time.Duration) time.Duration {
	d := c.open
	times, at := slices.Concat(d.written[max(0, len(d.written)-32):], more), c.overtaken-d.first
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
	return max(at, c.newest-d.first) + d.step
}
