package archiver

import (
	"cmp"
	"time"

	"github.com/steadycast/steadycast/internal/archive"
)

// A camera that stamps its frames by counting them looks late after a pause. Two things tell that from a stall: it does not
// catch up, and its next sender report makes up for just that time. The report may be ten seconds away, and no frame may
// wait so long for the disk. So what follows the silence begins a piece, which can be dated anew for as long as it is open.
// Plain UDP has no reports, and needs none after a long silence, since it has no such queue either.

const longSilence = 2500 * ms

// suspectedPause is a silence before a piece, which its timestamps leave out.
type suspectedPause struct {
	reported time.Time     // for a timestamp of zero, by the last report before it
	late     time.Duration // the quickest of its first frames
}

func (u unit) reportedZero() time.Time {
	if u.Reported.IsZero() {
		return time.Time{}
	}
	return u.Reported.Add(-u.PTS)
}

func (c *cutter) lateness(u unit) time.Duration { return u.arrived - u.PTS - c.rebase - c.offset }

// mayHavePaused reports whether a source has been silent for longer than its timestamps say.
func (c *cutter) mayHavePaused(u unit) bool {
	d := cmp.Or(c.open, c.closed)
	if d == nil || u.verdict || u.after != "" || u.Lost || c.reported.IsZero() && !u.Unqueued {
		return false
	}
	least := 500 * ms
	if c.reported.IsZero() {
		least = longSilence
	}
	return c.lateness(u) > least && u.arrived+u.Held-c.arrived-max(d.step, u.PTS+c.rebase-c.newest) > least
}

// staysBehind takes the units that have come in the first moments after that.
func (c *cutter) staysBehind(units []unit) bool {
	first, last := units[0], units[len(units)-1]
	return last.arrived-first.arrived >= time.Duration(len(units)-1)*cmp.Or(c.open, c.closed).step*4/5
}

// suspect takes a unit that follows such a silence, and reports whether it is to begin a piece. A connection's first piece
// may itself prove to be dated wrongly, so after a short silence that goes on, and only the next is moved.
func (c *cutter) suspect(u unit) bool {
	if d := cmp.Or(c.open, c.closed); c.pause == nil {
		c.pause = cmp.Or(d.pause, &suspectedPause{reported: c.reported}) // one report will make up for both
	}
	return c.closed != nil || c.lateness(u) > longSilence || (u.reportedZero().Sub(c.reported)-c.lateness(u)).Abs() <= jitter
}

// heedReport takes the open piece's last unit. It moves the piece, if that has proved a pause before it.
func (c *cutter) heedReport(u unit) {
	const proof = 2 * time.Second // in which even a slow link gains on a queue
	d := c.open
	if d.pause == nil {
		return
	}
	late, madeUp := d.quickest-c.offset, c.reported.Sub(d.pause.reported)
	switch length := u.PTS - d.first; {
	case late > archive.MaxOverlap && length < proof/4:
		d.pause.late = late
	case late <= archive.MaxOverlap || late < d.pause.late-jitter || length > 2*pieceLength:
		d.pause = nil
	case length >= proof && (u.Unqueued || (madeUp-late).Abs() <= jitter):
		d.pause, d.Cause = nil, archive.Source
		d.lookups[len(d.lookups)-1].Log.Pause(late)
		d.first, d.quickest, d.slowest = d.first+late, d.quickest-late, d.slowest-late
		c.rebase, c.newest, c.overtaken, c.onTrial = c.rebase+late, c.newest+late, c.overtaken+late, 0
		if !u.Captured.IsZero() {
			d.fixed = u.Captured.Round(0).Add(-length)
		} else if !d.fixed.IsZero() {
			d.fixed = d.fixed.Add(late)
		}
	}
}
