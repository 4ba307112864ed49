package share

import (
	"cmp"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/bwe/path"
)

const (
	// What a link has done is held against it for between one and two stretches.
	stretch = 15 * time.Second
	// A limit is rough if it may be so many times the likely one. The least of many such is too low by chance.
	rough = 1.3
	// Each standstill excuses a link's ways for so long, and all together for no longer than the second.
	excuse, longestExcuse = 20 * time.Second, 2 * time.Minute
)

// linkHistory is what a viewer's link has lately done between ramps. A private link that is steady
// keeps to that, and one with other viewers on it does not. Nor does a radio, but that also stands still.
type linkHistory struct {
	// The most that it has carried and the least that it has ended at, in this stretch and the last.
	carried, ended [2]units.Bitrate
	widest         units.Bitrate // that it has ever carried
	padded         units.Bitrate // and the same in a ramp
	from           units.Instant

	sent    units.Instant // the newest packet
	queue   time.Duration // and what that met
	excused units.Instant
}

func (h *linkHistory) observe(s *path.Sample) {
	if s.Lost || s.Doubtful || s.At < h.sent {
		return
	}
	if h.sent != 0 && path.StoodStill(s.Queue-h.queue, s.At.Sub(h.sent)) {
		h.excused = min(max(h.excused, s.At).Add(excuse), s.At.Add(longestExcuse))
	}
	h.sent, h.queue = s.At, s.Queue
}

// take takes a rate that the link has carried, and if it has ended, the most that it can have ended at.
func (h *linkHistory) take(now units.Instant, rate, most units.Bitrate, ended bool) {
	if now.Sub(h.from) > stretch {
		h.carried, h.ended, h.from = [2]units.Bitrate{0, h.carried[0]}, [2]units.Bitrate{0, h.ended[0]}, now
	}
	if h.carried[0], h.widest = max(h.carried[0], rate), max(h.widest, rate); ended && most <= rate.Times(rough) {
		most = max(most, rate)
		h.ended[0] = min(cmp.Or(h.ended[0], most), most)
	}
}

// hasCarried reports whether the link has ever carried a rate. To agree with the neighbours
// on when their link was full does not show that, if the viewer itself was sent less.
func (h *linkHistory) hasCarried(rate units.Bitrate) bool { return max(h.widest, h.padded) >= rate }

func (h *linkHistory) carriedOver(rate units.Bitrate) bool {
	return max(h.carried[0], h.carried[1]) > rate
}

func (h *linkHistory) endedUnder(rate units.Bitrate) bool {
	return min(cmp.Or(h.ended[0], rate), cmp.Or(h.ended[1], rate)) < rate
}

// radio reports whether the link varies of itself, so that its ways say nothing of neighbours.
func (h *linkHistory) radio(now units.Instant) bool { return now < h.excused }
