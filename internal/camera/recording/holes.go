package recording

import (
	"fmt"
	"io"
	"slices"
	"time"
)

const (
	shortestHole = 200 * time.Millisecond // the promises' freeze
	usualJoin    = 2 * time.Second        // the promised wait for a first picture
	listedHoles  = 10_000
)

// Holes notes the times in which the live picture had no frames, which a recording of it lacks too.
type Holes struct {
	last   time.Time // of the latest frame, or the start
	frames int
	gaps   [30]time.Duration // the latest between frames, for the camera's own pace
	paced  int               // how many of those there have been
	first  hole              // of those
	listed []hole
	count  int
	total  time.Duration
}

type hole struct {
	from   time.Time
	length time.Duration
	where  string
}

// NewHoles begins to wait for a picture.
func NewHoles(now time.Time) *Holes { return &Holes{last: now} }

// AddKeyframe notes one, by its time. It shows nothing of the camera's pace, since frames may have been lost before it.
func (h *Holes) AddKeyframe(at time.Time) {
	if h.frames++; h.frames == 1 {
		h.note(hole{h.last, at.Sub(h.last), ", before the first frame"}, usualJoin)
	} else {
		h.note(hole{h.last, at.Sub(h.last), ""}, h.longestUsualGap())
	}
	h.last = at
}

// Add notes any other frame.
func (h *Holes) Add(at time.Time) {
	if h.frames > 0 {
		h.gaps[h.paced%len(h.gaps)] = at.Sub(h.last)
		switch h.paced++; h.paced {
		case 1: // it has nothing to be compared with yet
			h.first = hole{h.last, at.Sub(h.last), ""}
		case 2:
			h.note(h.first, h.longestUsualGap())
		}
	}
	h.AddKeyframe(at)
}

// longestUsualGap is longer than a freeze for a camera of a few frames a second.
func (h *Holes) longestUsualGap() time.Duration {
	if h.paced == 0 {
		return shortestHole
	}
	return max(shortestHole, slices.Min(h.gaps[:min(h.paced, len(h.gaps))])*3/2)
}

func (h *Holes) note(gap hole, usual time.Duration) {
	if gap.length <= usual {
		return
	}
	h.count++
	h.total += gap.length
	if len(h.listed) < listedHoles {
		h.listed = append(h.listed, gap)
	}
}

// End writes the list. Frames of the last inFlight before now may still have been on their way.
func (h *Holes) End(now time.Time, inFlight time.Duration, out io.Writer) {
	if h.frames == 0 {
		fmt.Fprintln(out, "Nothing was saved, since no picture came.")
		return
	}
	h.note(hole{h.last, now.Sub(h.last), ", after the last frame"}, h.longestUsualGap()+inFlight)
	if h.count == 0 {
		fmt.Fprintf(out, "The live picture had no hole of over %v.\n", h.longestUsualGap().Round(10*time.Millisecond))
		return
	}
	fmt.Fprintf(out, "Holes in the live picture, and so in the recording: %d, of %.1f s in all.\n", h.count, h.total.Seconds())
	for _, hole := range h.listed {
		fmt.Fprintf(out, "  %s for %.1f s%s\n", hole.from.Format(time.DateTime+".0"), hole.length.Seconds(), hole.where)
	}
	if more := h.count - len(h.listed); more > 0 {
		fmt.Fprintf(out, "  and %d more\n", more)
	}
}
