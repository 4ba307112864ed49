package age

import (
	"slices"
	"time"
)

// deepest is the most pictures that H.264 or H.265 can hold back: 16 in the
// encoder, and as many in the decoder.
const deepest = 32

// rounding is how far two timestamps of one moment may differ.
const rounding = 2 * time.Millisecond

// Reordering learns, from a stream's packets, by how many frames B-frames delay it.
//
// A picture is sent no sooner than it is taken, and leaves the decoder when the
// decoding timestamps reach its presentation timestamp. So it is at least as many
// frames old as there are packets between the two. Since pictures leave at an even
// pace, the longest such wait is every picture's. Frames are counted, and not
// time, which a gap in the stream would stretch.
type Reordering struct {
	packets int
	held    []heldPicture
	frames  int
	dts     time.Duration // the last
}

type heldPicture struct {
	pts    time.Duration
	packet int
}

// Observe takes the next packet's timestamps, and returns the delay in frames.
func (r *Reordering) Observe(dts, pts time.Duration) int {
	if dts < r.dts-rounding { // those that are held would seem to wait until the timestamps were back
		r.held = nil
	}
	r.packets, r.dts = r.packets+1, dts
	r.held = slices.DeleteFunc(append(r.held, heldPicture{pts, r.packets}), func(p heldPicture) bool {
		waited := r.packets - p.packet
		if p.pts <= dts+rounding {
			r.frames = max(r.frames, waited)
			return true
		}
		return waited >= deepest // the timestamps have jumped back
	})
	return r.frames
}
