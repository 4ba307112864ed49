package selector

import (
	"time"

	"github.com/steadycast/steadycast/internal/protocol/media"
)

// A picture that waited longWait for a keyframe, and breaks again within briefly, has not started at all.
const longWait, briefly = 2 * time.Second, time.Second

// restarts notices a layer that cannot start again. Where keyframes are seconds apart its
// breaks are too, so however many there are, each is forgotten before the next is counted.
type restarts struct {
	broken       bool          // the layer has been
	waited, sent time.Duration // since
	futile       bool
}

// follow takes what has been sent for the time that has elapsed, and whether the picture has just broken.
func (r *restarts) follow(elapsed time.Duration, sending media.Layer, broke bool) {
	switch {
	case broke:
		*r = restarts{broken: true, futile: r.broken && r.waited >= longWait && r.sent < briefly}
	case sending == media.NoLayer:
		r.waited += elapsed
	default:
		r.sent += elapsed
	}
}
