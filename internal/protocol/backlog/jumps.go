package backlog

import "time"

const (
	// leap is how far ahead of all before it a picture must be to show that the clock
	// was set forward. Short of that, the source may have thrown its backlog away.
	leap = time.Second
	// borneOut is how many pictures in a row make a jump. Fewer were only out of order.
	borneOut = 3
	// undoneWithin is how long a jump may last, and still be undone by its opposite.
	undoneWithin = time.Minute
)

// jumps tells a clock that was set from timestamps that are out of order.
// Neither makes pictures any younger.
type jumps struct {
	steps  [3]time.Duration // between the last timestamps that were believed
	jitter time.Duration    // how far such a step is from the usual, on average

	// The pictures since then, and the first and last of those that bear one another out.
	passed, agreeing int
	first, last      picture

	// The last jump, and the shift before it.
	size, at, shift time.Duration
}

// usual returns the median of the last steps, which one odd timestamp does not move.
func (j *jumps) usual() time.Duration {
	a, b, c := j.steps[0], j.steps[1], j.steps[2]
	return max(min(a, b), min(max(a, b), c))
}

// slack returns how far a timestamp may go back by jitter alone. Believing it only makes its picture older.
func (j *jumps) slack() time.Duration {
	if j.jitter > Noise/4 {
		return Noise
	}
	return 0
}

// odd reports whether a timestamp went back, or further ahead than a frame and the time that passed.
// More passed at the source if it says so, as far as the earlier picture was held up on its way.
func (c *Clock) odd(from, to picture) bool {
	j, step, passed := &c.jumps, to.stamp-from.stamp, to.arrived-from.arrived
	passed = max(passed, min(to.sent-from.sent, passed+c.offset(from)-c.drift.baseline))
	return step < -j.slack() || j.usual() > 0 && step > j.usual()*3/2 && step > passed+Noise
}

// follow returns whether p's timestamp is to be believed, and if so its step.
func (c *Clock) follow(p picture) (step time.Duration, believed bool) {
	j := &c.jumps
	size, back := j.first.stamp-c.last.stamp-j.usual(), j.usual()-(p.stamp-j.last.stamp)
	returned := size < 0 && back < size/2 || size > 0 && back > size/2
	switch {
	case j.agreeing > 0 && !returned && !c.odd(j.last, p):
		step = p.stamp - j.last.stamp
		if j.agreeing++; j.agreeing == borneOut {
			c.join(p)
			believed = true
		}
	case c.odd(c.last, p):
		j.first, j.agreeing = p, 1
	default:
		step, believed = (p.stamp-c.last.stamp)/time.Duration(j.passed+1), true
	}
	if j.last, j.passed = p, j.passed+1; believed {
		if j.passed, j.agreeing = 0, 0; step > 0 {
			j.jitter += (min((step-j.usual()).Abs(), Noise) - j.jitter) / 32
			j.steps = [3]time.Duration{step, j.steps[0], j.steps[1]}
		}
	}
	return step, believed
}

// doubted returns the backlog of a picture whose timestamp is yet to be borne out.
func (c *Clock) doubted(p picture) time.Duration {
	step := c.jumps.first.stamp - c.last.stamp
	own := c.offset(p) - c.drift.baselineAt(p.arrived)
	joined := own + step - c.jumps.usual()*time.Duration(c.jumps.passed-c.jumps.agreeing+1)
	if step < -leap || step > leap && own < -leap {
		return max(0, joined)
	}
	return max(0, own, min(joined, c.backlog))
}

// join bridges a restart, a wrap or a jump of the timestamps, so that the backlog stays as it was.
func (c *Clock) join(p picture) {
	const skipped = 4 // steps: more is a jump, or a pause
	j := &c.jumps
	step := j.first.stamp - c.last.stamp
	size, shift := step-j.usual()*time.Duration(j.passed-j.agreeing+2), c.shift
	switch ahead := c.drift.baselineAt(p.arrived) - c.offset(p); {
	case j.size != 0 && (size+j.size).Abs() < j.usual()/2 && p.arrived-j.at < undoneWithin:
		c.shift, size, c.hold = j.shift, 0, hold{}
	case step < 0, ahead > leap && step > leap:
		c.shift -= size
		if c.mayBeRushing() {
			c.hold = hold{owed: max(c.Standing(), c.hold.owed)}
		}
		// A wait before a restart is taken for a pause at the source. It may have been a stall, which the pace will show.
		if wait := c.offset(p) - c.pace.lately(); wait > Noise && step.Abs() > leap {
			if c.shift += wait; wait > rush {
				c.pace.restart()
			}
		}
	case ahead > 0 && step > skipped*j.usual() && c.pace.steady: // all at once, so it is no rush
		c.shift -= ahead
	}
	j.size, j.at, j.shift = size, p.arrived, shift
}
