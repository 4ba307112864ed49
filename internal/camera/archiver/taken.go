package archiver

import (
	"slices"
	"time"
)

// dating works out when frames with no timestamps were taken. First it fills the silences that were made up for. Frames that then
// still fall behind a run, and catch up with its line again, queued for a thin link. The rest were taken as they came.
type dating struct {
	came   arrivals
	fixed  arrivals      // the final times of the first, which are of finished pieces
	stated time.Duration // a pace that the camera is known to have, or 0
	// opening says that the first is its connection's. No backlog is then from before the source was called.
	opening bool
	called  time.Duration

	runs  []run
	link  time.Duration // the pace at which a queue has drained
	taken arrivals
}

func (d *dating) solve() {
	d.taken = slices.Concat(d.fixed, d.came[len(d.fixed):])
	d.fillSilences()
	d.runs = d.taken.runs()
	for i := len(d.runs) - 1; i >= 0; i-- {
		from := d.unqueue(i)
		for ; i > 0 && d.runs[i-1].from+d.runs[i-1].to > 2*from && !samePace(d.runs[i-1].step, d.runs[i].step); i-- {
			d.runs = slices.Delete(d.runs, i-1, i) // it was the link's pace
		}
	}
}

// lower puts some frames on a line, but for those that are known to be older.
func (d *dating) lower(from, to int, p pace) {
	for n := from; n <= to; n++ {
		d.taken[n] = min(d.taken[n], p.at(n))
	}
}

// unqueue dates a queue that had drained as a run began, and returns the place of its first frame.
func (d *dating) unqueue(i int) (from int) {
	r := d.runs[i]
	wait := func(n int) time.Duration { return d.taken[n] - r.at(n) }
	peak, began := r.from, -1
	for from = r.from; from > 0 && wait(from-1) > -r.doubt(from-1); from-- {
		n := from - 1
		if began >= 0 && (wait(n) > wait(began)+leastQueue || r.at(began)-r.at(n) > paceShows) {
			break
		} else if wait(n) > wait(peak) {
			peak = n
		} else if wait(n) < min(r.doubt(n), wait(peak)/2) && wait(peak) > leastQueue && d.kept(r, n) && (began < 0 || wait(n) < wait(began)-touching/2) {
			began = n
		}
	}
	drain := d.drain(peak, r)
	samePaceBefore := func(before run) bool { return samePace(before.step, r.step) && before.from < max(from, began) }
	switch {
	case wait(peak) <= leastQueue, drain.step() > r.step*9/10, began >= 0 && d.taken.flow(began, peak).step() < r.step*11/10:
		return r.from
	case began >= 0 && !d.resumes(peak, drain): // it is back on the line that it left
		d.lower(began, r.from, paceThrough(began, d.taken[began], (d.taken[r.from]-d.taken[began])/time.Duration(r.from-began)))
		if d.link = drain.step(); slices.ContainsFunc(d.runs[:i], samePaceBefore) {
			return began
		}
		d.runs[i].from = began // what came before may have drained into those
		return d.unqueue(i)
	case wait(peak) > longestStall, drain.isUsual() && !(from == 0 && (samePace(r.step, d.stated) || samePace(drain.step(), d.link))):
		return r.from
	case slices.ContainsFunc(d.runs[:i], samePaceBefore): // it has also left some out
	case from > 0 || !d.opening || r.at(0) < d.called-leastQueue:
		return r.from
	}
	d.lower(from, r.from, r.pace)
	return from
}

// kept reports whether the frames up to one had a run's pace, though perhaps too briefly to be a run.
func (d *dating) kept(r run, to int) bool {
	if i := slices.IndexFunc(d.runs, func(r run) bool { return r.from <= to && to <= r.to }); i >= 0 && to > 0 {
		return samePace(d.runs[i].step, r.step)
	}
	frames := max(2, int(paceShows/2/r.step))
	if to < frames {
		return d.opening
	}
	least := longestStall
	for n := to - frames; n <= to-frames/2; n++ {
		least = min(least, d.taken[n]-paceThrough(to, d.taken[to], r.step).at(n))
	}
	return least.Abs() < jitter
}

// drain returns how frames came between the one that waited longest and a run, but for the two ends, which are blurred.
func (d *dating) drain(peak int, r run) flow {
	downTo := func(fifths time.Duration) (n int) {
		for n = peak; n < r.from && d.taken[n]-r.at(n) > (d.taken[peak]-r.at(peak))*fifths/5; {
			n++
		}
		return n
	}
	from, to := downTo(4), downTo(1)
	return d.came.flow(from, to)
}

// unsettled reports whether the last frames may yet prove to have been taken at other times.
func (d *dating) unsettled() bool {
	if len(d.came) == 0 {
		return false
	}
	usual := d.usualWait(len(d.came))
	for n := max(1, len(d.fixed), d.came.after(d.came[len(d.came)-1]-paceShows/2)); n < len(d.came); n++ {
		if d.came[n]-d.taken[n] > usual+leastQueue || n > 1 && isHole(d.taken[n]-d.taken[n-1], d.taken[n-1]-d.taken[n-2]) {
			return true
		}
	}
	for i, r := range d.runs {
		resumed := slices.ContainsFunc(d.runs[i+1:], func(later run) bool { return samePace(later.step, r.step) })
		for n := max(r.to, len(d.fixed)); !resumed && n < len(d.taken); n++ {
			if d.taken[n]-r.at(n) > leastQueue {
				return true
			}
		}
	}
	if len(d.runs) == 0 {
		return d.opening
	}
	last := d.runs[len(d.runs)-1]
	for n, at := range d.taken { // a link may have been too thin from before the camera had shown its pace
		if (n > last.to || d.opening) && (at-last.at(n)).Abs() > leastQueue {
			return true
		}
	}
	return false
}
