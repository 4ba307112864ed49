package ingest

import "time"

// sameDate is how far apart two segments' dates may put a timestamp, and still agree.
const sameDate = 10 * time.Millisecond

// dates judges a playlist's dates by how well they agree with its timestamps. Some are in whole seconds, and some waver.
type dates struct {
	agreeing int  // how many more have agreed with the one before than have not
	coarse   bool // one that did not was a whole second
	fine     bool // some are stated to a fraction of one, so none is rounded
	exact    bool // the present segment's can be relied on, even if it does not agree
}

// take is given a segment's date, and how far that has moved the date of a timestamp of zero.
func (d *dates) take(date time.Time, moved time.Duration) {
	before := d.agreeing
	if moved.Abs() <= sameDate {
		d.agreeing++
	} else {
		d.agreeing--
		d.coarse = d.coarse || date.Nanosecond() == 0
	}
	d.exact = before > 0 && (d.fine || !d.coarse)
}
