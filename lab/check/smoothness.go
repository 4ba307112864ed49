package check

import "time"

// drag returns what a gap between frames weighs against smoothness: its square,
// in frame times. Even frames weigh as long as they last, and any others more.
func (c *camera) drag(gap time.Duration) float64 {
	return float64(gap) * float64(gap) / float64(c.FrameTime())
}

// smoothness returns the harmonic frame rate of the viewer's counted time, as a
// share of the camera's. The frozen share is blind to a gap of 199 ms, and
// rewards cutting one of 390 ms in two with all of it. This has no threshold.
func (v *viewer) smoothness() float64 {
	var drag float64
	next := 0
	for i, w := range v.watches {
		shown := w.From
		for ; next < len(v.runs) && v.runs[next].watch == i; next++ {
			r := &v.runs[next]
			from, to := r.first.delivered, r.last.delivered
			drag += w.camera.drag(v.counted.within(shown, from).length())
			// A run's short gaps are not kept apart, so they count pro rata.
			drag += r.drag * ratio(float64(v.counted.within(from, to).length()), float64(to-from))
			shown = to
		}
		drag += w.camera.drag(v.counted.within(shown, w.To).length())
	}
	return min(1, ratio(float64(v.counted.length()), drag))
}
