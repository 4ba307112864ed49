package camera

import (
	"slices"
	"time"
)

// gaps finds where a stream's timestamps leave room for pictures that did not come.
type gaps struct{ steps []time.Duration }

// room takes the step to the next packet, and returns how many would fit before it.
func (g *gaps) room(step time.Duration) (pictures int) {
	const kept = 5
	if step <= 0 {
		return 0
	}
	if len(g.steps) == kept {
		usual := g.usual()
		pictures, g.steps = max(0, int((step+usual/4)/usual)-1), g.steps[1:]
	}
	g.steps = append(g.steps, step)
	return pictures
}

// usual returns the median of the last steps, or 0 before the first.
func (g *gaps) usual() time.Duration {
	if len(g.steps) == 0 {
		return 0
	}
	return slices.Sorted(slices.Values(g.steps))[(len(g.steps)-1)/2]
}

// shownBy returns the most pictures in a row whose loss the numbers in such a slice would always show.
func shownBy(codec string, s slice) int {
	switch codec {
	case "h264":
		return s.Numbers - 2
	case "hevc":
		return s.Orders - 2
	}
	return 0
}
