package archiver

import (
	"slices"
	"time"
)

// A camera that takes 30 pictures a second may stamp them as if it took 25. Its frames then gain on their timestamps evenly,
// and for good, where a queue soon has drained. Such a piece's name has its true times, and readers fit its frames to those.

const (
	// leastGain and mostGain bound the share of its timestamps' time that such a source is taken to gain.
	leastGain, mostGain = 0.01, 0.25
	// gainShows is how much of a piece it takes to tell.
	gainShows = 3 * time.Second
)

// lead is a frame that came sooner than any before it in its piece: its time there, and its arrival less its timestamp.
type lead struct{ at, offset time.Duration }

// evenGain returns the offset of the open piece's first frame and what the rest have gained on that, or no gain unless it is even.
func (c *cutter) evenGain() (offset time.Duration, gain float64) {
	d, length := c.open, c.newest-c.open.first
	if !c.reported.IsZero() && c.firstReported.Sub(c.reported) < jitter { // its reports say that its timestamps keep time
		return 0, 0
	}
	if d.Basis == "capture" || length < gainShows || d.stalled && c.closed != nil && c.closed.gain > 0 {
		if c.closed != nil && c.closed.Basis == d.Basis && !d.keepsTime(c.closed.gain) {
			gain = c.closed.gain
		}
		return d.offset, gain
	}
	from := slices.IndexFunc(d.leads, func(l lead) bool { return l.at >= length/3 }) // a rush may come before
	if from < 0 {
		return 0, 0
	}
	leads := d.leads[from:]
	first, last := leads[0], leads[len(leads)-1]
	midway := func(l lead) bool { return l.at > length/2 && l.at < length*5/6 }
	if first.at > length/2 || !slices.ContainsFunc(leads, midway) {
		return 0, 0
	}
	gain = float64(first.offset-last.offset) / float64(last.at-first.at)
	offsetBy := func(l lead) time.Duration { return l.offset + time.Duration(gain*float64(l.at)) }
	if offset = offsetBy(last); c.closed != nil {
		offset, gain = d.offset, float64(d.offset-last.offset)/float64(last.at)
	}
	uneven := func(l lead) bool { return (offsetBy(l) - offset).Abs() > max(jitter, (offset-last.offset)/16) }
	drained := length-last.at > leastJump && gain*float64(length-last.at) > float64(jitter)
	if drained || gain < leastGain || gain > mostGain || slices.ContainsFunc(leads, uneven) {
		return 0, 0
	}
	return offset.Round(time.Microsecond), gain
}

// keepsTime reports whether its frames show that their timestamps have no such gain: in each of some seconds in a row, one came as quickly as any.
func (d *draft) keepsTime(gain float64) bool {
	near := time.Duration(gain * float64(gainShows) / 4)
	var from, last time.Duration
	touched := false
	for n, stamp := range d.stamps() {
		if d.arrivals[n]-stamp-d.quickest > near {
			continue
		}
		if !touched || stamp-last > time.Second {
			from = stamp
		}
		if touched, last = true, stamp; last-from >= gainShows {
			return true
		}
	}
	return false
}

// passed returns how much time so much of its timestamps' is.
func (d *draft) passed(stamped time.Duration) time.Duration {
	return stamped - time.Duration(d.gain*float64(stamped))
}

// shorten makes true times of the length and the flaws that take has given it.
func (d *draft) shorten() {
	d.Length = d.passed(d.Length).Round(ms)
	for i, f := range d.Flaws {
		d.Flaws[i].From, d.Flaws[i].To = d.passed(f.From).Truncate(ms), d.passed(f.To).Truncate(ms)
	}
}
