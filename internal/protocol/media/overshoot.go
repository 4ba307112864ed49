package media

import "github.com/steadycast/steadycast/internal/base/units"

// Within sharpenFrames of a keyframe an encoder may overshoot, with up to sharpenRun frames in a row.
const sharpenFrames, sharpenRun = 5, 3

// overshoot keeps the frames after a keyframe from passing for a new rate.
//
// Chromium follows a still picture's small keyframe with a few frames of ten times the mean,
// and pays for them with empty and skipped ones. Taken as they come, they say that a layer of
// 1.2 Mbps needs 6, and all its viewers step down. So they are counted when they are paid for.
type overshoot struct {
	frames int // in which it may yet come
	owed   units.Bytes
}

// spread returns what to count for a delta frame, where the layer's rate would have made it mean.
func (o *overshoot) spread(size, mean, keyframe units.Bytes) units.Bytes {
	if o.frames = max(o.frames-1, -1); o.frames >= 0 && mean > 0 && size > max(3*mean, keyframe*3/4) {
		o.owed += size - mean
		return mean
	}
	paid := min(o.owed, max(mean-size, mean/4)) // what is never paid back shows slowly
	o.owed -= paid
	return size + paid
}
