package verify

import (
	"slices"
	"time"
)

const (
	// A stream's pace is the mean of so many steps between its timestamps, and is not known before the first few.
	pacedSteps, openingSteps = 32, 5
	// jitter is how far apart, in steps, the errors of two timestamps may be for a missing picture still to show.
	jitter = 0.7
)

// gaps finds where a stream's timestamps leave room for pictures that did not come.
type gaps struct {
	steady  []time.Duration // the last steps that were no gaps
	lately  []time.Duration // the last steps of any kind
	gap     time.Duration   // the last step, if it was one
	known   bool            // the pace
	fastest float64         // the shortest pace that it has kept up
}

// room takes the step to the next picture, and returns how many others could have come in it.
func (g *gaps) room(step time.Duration) (pictures int) {
	const witnesses = 8
	if step <= 0 {
		return 0
	}
	g.lately = append(g.lately[max(0, len(g.lately)-witnesses+1):], step)
	if !g.known {
		g.open()
		return 0
	}
	pace := g.pace()
	if !onTime(g.lately, pace) {
		pictures = fits(step, pace)
	}
	g.keep(step, pictures > 0, pace)
	if len(g.steady) == pacedSteps && (g.fastest == 0 || pace < g.fastest) {
		g.fastest = pace
	}
	g.followRate(pace)
	return pictures
}

// keep counts a step toward the pace. A gap and the step after it count together, if they show only a late timestamp, or not at all.
// Were the short step after a late timestamp to count alone, the pace would fall until every long step was a gap.
func (g *gaps) keep(step time.Duration, gap bool, pace float64) {
	before := g.gap
	g.gap = 0
	switch {
	case gap:
		g.gap = step
	case before == 0:
		g.steady = append(g.steady, step)
	case float64(before+step) < pace*(3-jitter):
		g.steady = append(g.steady, before, step)
	}
	g.steady = g.steady[max(0, len(g.steady)-pacedSteps):]
}

// roomAtFastest is for a step that room has taken. It counts every fall in the frame rate as a gap.
func (g *gaps) roomAtFastest(step time.Duration) int {
	if g.fastest == 0 || step <= 0 || onTime(g.lately, g.fastest) {
		return 0
	}
	return fits(step, g.fastest)
}

// revise takes the true timestamps of the last pictures, which came with counted ones. A change of rate among them is then known for one.
func (g *gaps) revise(stamps []time.Duration) {
	for back := 1; back <= len(g.lately) && back < len(stamps); back++ {
		if step := stamps[len(stamps)-back] - stamps[len(stamps)-back-1]; step > 0 {
			g.lately[len(g.lately)-back] = step
		}
	}
	if g.known {
		g.followRate(g.pace())
	}
}

// open sets the pace once there are steps enough.
func (g *gaps) open() {
	if len(g.lately) < openingSteps {
		return
	}
	median := float64(slices.Sorted(slices.Values(g.lately))[openingSteps/2])
	g.steady = slices.DeleteFunc(slices.Clone(g.lately), func(step time.Duration) bool { return float64(step) >= median*(1+jitter) })
	g.known = true
}

// followRate starts the pace anew after three steps in a row that jitter cannot explain.
func (g *gaps) followRate(pace float64) {
	last := g.lately[len(g.lately)-3:]
	if float64(slices.Min(last)) >= pace*(2-jitter) || float64(slices.Max(last)) <= pace*jitter {
		g.steady = slices.Clone(last)
	}
}

func (g *gaps) pace() float64 {
	var sum time.Duration
	for _, step := range g.steady {
		sum += step
	}
	return float64(sum) / float64(len(g.steady))
}

// fits returns the most pictures that a step could have held.
func fits(step time.Duration, pace float64) int { return max(0, int(float64(step)/pace+jitter)-1) }

// onTime reports whether the last step, though it may be long, can be put down to jitter.
// A missing picture leaves the next one late by the clock of every earlier one, and jitter does not add up.
func onTime(steps []time.Duration, pace float64) bool {
	if float64(steps[len(steps)-1]) >= pace*(1+jitter) {
		return false
	}
	var late float64
	for _, step := range slices.Backward(steps) {
		late += float64(step)/pace - 1
		if late < 1-jitter {
			return true
		}
	}
	return false
}

// shownBy returns the most pictures in a row whose loss the numbers in such a slice would always show, if none is a keyframe.
func shownBy(codec string, s slice) int {
	switch codec {
	case "h264":
		return max(0, s.Numbers-2)
	case "hevc":
		return max(0, s.Orders-2)
	}
	return 0
}
