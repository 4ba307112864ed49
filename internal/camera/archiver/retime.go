package archiver

import (
	"slices"
	"time"

	"github.com/steadycast/steadycast/internal/archive"
)

// A frame with no timestamp of its own is written with the time that is likeliest then. What comes later may show a better
// one, and for as long as its piece is open it can be given that, by a revision.

// frame returns one by its place in the order of decoding.
func (d *draft) frame(n int) *archive.Frame {
	if n < len(d.frames) {
		return &d.frames[n]
	}
	return &d.pending[n-len(d.frames)]
}

// stamps returns those of all its frames in that order, on the cutter's line.
func (d *draft) stamps() []time.Duration {
	stamps := make([]time.Duration, len(d.frames)+len(d.pending))
	for n := range stamps {
		stamps[n] = d.first + d.frame(n).At
	}
	return stamps
}

// retime gives the open piece's frames other stamps, and moves with them all that is timed by them.
func (c *cutter) retime(stamps []time.Duration) {
	d := c.open
	old, first := d.stamps(), stamps[0]
	if d.Keyless { // its start is tied to the last piece's
		first = d.first
	}
	move := func(at *time.Duration) {
		n := len(old) - 1
		for n > 0 && old[n] > d.first+*at {
			n--
		}
		*at += stamps[n] - old[n] + d.first - first
	}
	if move(&d.sound); d.mended > 0 {
		move(&d.mended)
	}
	for i := range d.past {
		move(&d.past[i].From)
		move(&d.past[i].To)
	}
	for n, stamp := range stamps {
		d.frame(n).At, d.slowest = stamp-first, max(d.slowest, d.arrivals[n]-stamp)
	}
	d.first, d.leads, c.newest = first, nil, slices.Max(stamps)
	d.index()
}

// move takes the timestamp with which a picture came, and by how much that has proved to be out.
func (c *cutter) move(stamp, by time.Duration) {
	if c.open == nil {
		return
	}
	for n, lookup := range slices.Backward(c.open.lookups) {
		if lookup.Stamp == stamp {
			stamps := c.open.stamps()
			if stamps[n] += by; n == len(stamps)-1 {
				c.continuity.Moved(by, stamps)
			}
			c.retime(stamps)
			return
		}
	}
}
