package archiver

import (
	"cmp"
	"slices"
	"time"

	"github.com/steadycast/steadycast/internal/camera/decode"
)

// After a silence there are two ways on. What waited for a burst, a stall or jitter comes faster than it was taken, until
// it has made up for the silence. A camera that paused goes on at its own pace, or in its usual bursts, and makes up for nothing.

// remembered is how much of the past says what is usual.
const remembered = 15 * time.Second

// fillSilences spaces the frames that made up for each over it.
func (d *dating) fillSilences() {
	t := d.taken
	step := cmp.Or(t[:t.after(t[0]+pieceLength)].step(), t.step(), d.stated, time.Second/30)
	if d.opening {
		last := t.lowest(0, step*2/5)
		if rush := t.flow(0, last); rush.took < leastQueue || rush.took < paceShows && rush.step() < 2*leastStep || rush.step() < leastStep {
			d.lower(0, last, paceThrough(last, t[last], min(step, longestStall/time.Duration(last+1))))
		}
	}
	latest := t[t.after(t[len(t)-1]-paceShows):].step()
	for n, measured := max(1, len(d.fixed)), -time.Hour+t[0]; n < len(t); n++ {
		if t[n]-measured > leastQueue {
			step, measured = cmp.Or(t[t.after(t[n-1]-2*paceShows):n].step(), step), t[n-1]
		}
		switch silence := t[n] - t[n-1]; {
		case silence > step+leastJump && (t.flow(n-1, t.lowest(n, latest*9/10)).step()-latest).Abs() < latest/25:
			d.link = t.flow(n, t.lowest(n, latest*9/10)).step()
			d.fill(n, latest) // the pace before it may have been a backlog's
		case silence > step+touching:
			d.fill(n, step)
		}
	}
}

// fill takes the first frame after a silence, and the pace before that.
func (d *dating) fill(first int, step time.Duration) {
	t, count := d.taken, paceThrough(first-1, d.taken[first-1], step)
	wait := func(n int) time.Duration { return t[n] - count.at(n) }
	usualWait := d.usualWait(first)
	usual := wait(first) <= usualWait
	// A burst can leave at any time between two frames, a large one takes longer to cross, and the pace may have changed a little.
	slack := func(n int) time.Duration {
		counted := count.at(n) - count.at(first)
		return min(counted, step+jitter) + min(counted/4, leastQueue+counted/25) + min(t[n]-t[first], usualWait/2)
	}
	last := t.lowest(first, step*9/10)
	overshot := -wait(last) > (t[last]-t[first-1])/16
	for n := first; n < last; n++ {
		next := t[n+1] - t[n]
		rushed := next <= min(leastStep, step/3) || next <= step/3 && t[last]-t[n] < leastQueue // a camera may have sped up by any factor
		if overshot && wait(n) <= 0 && !rushed || wait(n) <= slack(n) && next > step+leastQueue {
			last = n
		}
	}
	last = t.firstBurst(first, last, step)
	drain, filled, gained := t.flow(first, last), t.flow(first-1, last), wait(first)-wait(last) > touching
	var nextSilence, nextStep time.Duration
	if last+1 < len(t) {
		nextSilence, nextStep = t[last+1]-t[last], t[last:t.after(t[last]+max(3*paceShows, 5*min(wait(first), 2*usualWait)))].step()
	}
	ending := t.flow((first+2*last)/3, last)
	began := d.came[first-1]-t[first-1] < step+jitter // with no backlog
	// Too few frames in a burst that came at its usual time were the last before a pause.
	cutShort := usual && began && nextSilence > step+leastQueue
	switch {
	case d.resumes(first, drain) && samePace(ending.step(), drain.step()) && !usual:
	case samePace(drain.step(), nextStep) && samePace(ending.step(), nextStep) && t[len(t)-1]-t[last] > paceShows/2: // it has sped up
	case wait(last) > slack(last) && drain.took > paceShows && decode.IsUsualRate(drain.frames, drain.took, touching/2): // or has most likely
	case t[len(t)-1]-t[last] < leastQueue && (usual && last+1 == len(t) || gained): // it may still be catching up
		d.lower(first, last, paceThrough(first-1, t[first-1], min(step, filled.step())))
	case wait(last) <= slack(last), gained && filled.step() < nextStep*5/4 && (wait(last) < paceShows || filled.step() > nextStep*4/5) && !samePace(nextStep, step): // or has slowed
		d.lower(first, last, paceThrough(last, t[last], filled.step()))
	case cutShort, gained && nextSilence > step+max(leastQueue, usualWait) && (began || drain.took > leastQueue): // it has stalled again
		d.lower(first, last, count)
	case usual && wait(last) < step+jitter && nextStep < step*5/4: // jitter need not be made up for at once
		d.lower(first, last, paceThrough(first-1, t[first-1], min(filled.step(), step*5/4)))
	default:
		d.lower(first, last, paceThrough(last, t[last], step))
	}
}

// usualWait returns how long a frame may wait for no other reason than those before it did. A stall or two do not count.
func (d *dating) usualWait(before int) time.Duration {
	var longest [3]time.Duration
	from := d.taken[:before].after(d.taken[before-1] - remembered)
	for n := from; n < before; n++ {
		if wait := d.came[n] - d.taken[n]; wait > longest[0] && (n == 0 || d.came[n]-d.came[n-1] > wait/2) {
			longest[0] = wait
			slices.Sort(longest[:])
		}
	}
	if longest[0] == 0 && longest[1]+longest[2] > (d.taken[before-1]-d.taken[from])*3/4 { // there has been no time for more
		longest[0] = longest[1]
	}
	return longest[0] * 3 / 2
}

// resumes reports whether a frame ends a silence, and what follows is no queue but the camera at its own pace.
func (d *dating) resumes(n int, then flow) bool {
	return n > 0 && d.came[n]-d.came[n-1] > leastQueue && (then.step()-d.stated).Abs() < d.stated/25
}

// lowest returns the frame, from one on, by which they have gained most on a pace. Another silence does not end the search.
func (a arrivals) lowest(from int, step time.Duration) (lowest int) {
	var flowed time.Duration
	lowest = from
	for n := from + 1; n < len(a) && flowed < paceShows; n++ {
		if flowed += min(a[n]-a[n-1], leastQueue); a[n] < paceThrough(lowest, a[lowest], step).at(n) {
			lowest, flowed = n, 0
		}
	}
	return lowest
}

// firstBurst returns the end of the first if some frames came in several, or else the last frame. A queue does not keep leaving its link idle.
func (a arrivals) firstBurst(first, last int, step time.Duration) int {
	var ends []int
	var idle time.Duration
	for n := first; n < last; n++ {
		if a[n+1]-a[n] > step+leastQueue {
			ends, idle = append(ends, n), idle+a[n+1]-a[n]
		}
	}
	if len(ends) >= 3 && idle > (a[last]-a[first])*2/3 {
		return ends[0]
	}
	return last
}

// step returns their pace, leaving out pauses and rushes, or 0 if they are too few.
func (a arrivals) step() time.Duration {
	if len(a) == 0 {
		return 0
	}
	var moments, bursts []flow
	for from, at := -1, a[0]; at < a[len(a)-1]+leastQueue; at += leastQueue {
		if to := a.after(at) - 1; from < 0 || to >= from+2 {
			if !a[max(0, from) : to+1].pauses() {
				moments = append(moments, a.flow(max(0, from), to))
			}
			from = to
		}
	}
	for from, n := -1, 2; n+1 < len(a); n++ {
		if silence := a[n+1] - a[n]; silence > leastQueue && silence > a[n]-a[n-2] {
			if snatch := silence >= leastJump-touching && a.flow(from+1, n).step() > 2*leastStep; from >= 0 && !snatch { // which comes as it is filmed
				bursts = append(bursts, a.flow(from, n))
			}
			from = n
		}
	}
	if all, alike := commonFlow(bursts); alike >= 2 && all.took > (a[len(a)-1]-a[0])/3 {
		return all.step()
	}
	if all, alike := commonFlow(moments); alike >= 2 {
		return all.step()
	}
	return 0
}

// pauses reports whether a few frames have a silence among them, and no rush.
func (a arrivals) pauses() bool {
	shortest, longest := time.Hour, time.Duration(0)
	for n := 1; n < len(a); n++ {
		shortest, longest = min(shortest, a[n]-a[n-1]), max(longest, a[n]-a[n-1])
	}
	return shortest > 2*leastStep && longest > max(2*leastQueue, 4*shortest)
}

// commonFlow returns the sum of those that have about the median pace, and their number.
func commonFlow(flows []flow) (all flow, alike int) {
	flows = slices.DeleteFunc(slices.Clone(flows), func(f flow) bool { return f.step() < leastStep*9/10 })
	slices.SortFunc(flows, func(a, b flow) int { return cmp.Compare(a.step(), b.step()) })
	for _, f := range flows {
		step := flows[(len(flows)-1)/2].step()
		if usual := time.Duration(f.frames) * step; (f.took - usual).Abs() < max(usual/4, step+jitter) {
			all, alike = flow{all.frames + f.frames, all.took + f.took}, alike+1
		}
	}
	return all, alike
}

// flow is so many frames in so long.
type flow struct {
	frames int
	took   time.Duration
}

func (a arrivals) flow(after, to int) flow { return flow{to - after, a[to] - a[after]} }

func (f flow) step() time.Duration { return f.took / time.Duration(max(1, f.frames)) }

// isUsual reports whether it has a rate that cameras have, which a link seldom does.
func (f flow) isUsual() bool { return decode.IsUsualRate(f.frames, f.took, min(jitter, f.took/10)) }
