package archiver

import (
	"cmp"
	"slices"
	"time"

	"github.com/steadycast/steadycast/internal/archive"
)

// untimed is what a cutter knows of a connection whose source has no timestamps. Its frames
// are stamped with their arrivals, and those of the open piece are dated anew before each write.
type untimed struct {
	called, stated time.Duration
	came, past     arrivals // the last frames of its finished pieces did, and are dated
	dated          dating   // of those and the open piece's
}

// stampByArrival takes a unit that has no timestamp.
func (c *cutter) stampByArrival(u unit) time.Duration {
	c.untimed.stated = cmp.Or(u.stated, c.untimed.stated)
	return max(c.newest+ms, u.arrived-c.offset)
}

// mendUntimed dates the open piece's frames by all that have come.
func (c *cutter) mendUntimed() {
	const worthRevising = 20 * ms
	s, d := c.untimed, c.open
	if s == nil {
		return
	}
	came := slices.Clone(s.came)
	for _, at := range d.arrivals {
		came = append(came, at-c.offset)
	}
	for n := len(came) - 2; n >= 0; n-- { // how long they were held is only an estimate
		came[n] = min(came[n], came[n+1])
	}
	s.dated = dating{came: came, fixed: s.past, stated: s.stated, opening: c.closed == nil, called: s.called - c.offset}
	s.dated.solve()
	d.ownStep = d.step
	for _, r := range s.dated.runs {
		d.ownStep = min(d.ownStep, r.step)
	}
	stamps, old := slices.Clone(s.dated.taken[len(s.past):]), d.stamps()[:len(d.frames)]
	if slices.EqualFunc(old, stamps[:len(old)], func(a, b time.Duration) bool { return (a - b).Abs() < worthRevising }) {
		copy(stamps, old)
	}
	if before := c.closed; before != nil {
		stamps[0] = max(stamps[0], before.first+slices.Max(before.written)+ms)
		if d.Cause == archive.None {
			d.Cause = archive.Source // unless date finds no hole
		}
	}
	if d.Keyless {
		stamps[0] = d.first
	}
	for n := 1; n < len(stamps); n++ {
		stamps[n] = max(stamps[n], stamps[n-1]+ms)
	}
	d.quickest, d.slowest = c.offset, c.offset
	c.retime(stamps)
}

// remember takes the piece that has just been finished.
func (s *untimed) remember(d *draft) {
	if s != nil {
		s.past = append(s.past, d.stamps()...)
		old := s.past.after(s.past[len(s.past)-1] - remembered)
		s.came, s.past = s.dated.came[old:], s.past[old:]
	}
}

// mayBeQueueing reports whether the open piece's frames may yet prove to have waited.
func (c *cutter) mayBeQueueing(next unit) bool {
	s := c.untimed
	if s == nil {
		return false
	}
	if !s.dated.unsettled() {
		c.mendUntimed()
	}
	return s.dated.unsettled() || c.closed == nil && max(c.open.first+c.offset-s.called, next.arrived+next.Held-c.arrived) > leastJump
}

// passOverSlowness drops those holes that are little longer than the steps on one side of them, as a thin link's are.
// It is more lenient once they would end the piece, since frames can be dated again only while that is open.
func (d *draft) passOverSlowness(holes []archive.Flaw) []archive.Flaw {
	const beside = 5
	if d.ownStep == 0 {
		return holes
	}
	crowded := len(holes) >= archive.MaxFlaws-1
	usual := func(steps []time.Duration) time.Duration {
		if len(steps) < 2 {
			return 0
		}
		return slices.Sorted(slices.Values(steps))[(len(steps)-1)/2]
	}
	return slices.DeleteFunc(holes, func(hole archive.Flaw) bool {
		n, _ := slices.BinarySearch(d.written, hole.To)
		slowest := max(usual(d.steps[max(0, n-1-beside):n-1]), usual(d.steps[n:min(len(d.steps), n+beside)]))
		if crowded && slowest > d.ownStep*5/4 {
			slowest *= 2
		}
		return d.steps[n-1] <= longestStep && (!isHole(d.steps[n-1], slowest) || d.steps[n-1] < slowest+jitter)
	})
}
