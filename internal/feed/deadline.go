package feed

import (
	"time"

	"github.com/steadycast/steadycast/internal/media"
	"github.com/steadycast/steadycast/internal/units"
)

const (
	// writeSlack is how long a shell may take to write what it was given.
	writeSlack = 35 * time.Millisecond
)

// oldestOnTime returns the capture time before which nothing is worth sending.
// The viewer counts a whole round trip toward a frame's age (see media.Clock).
// Ours is measured long, and the viewer has the last word, so the doubt goes to
// the frame.
func (f *Feed) oldestOnTime(now units.Instant) units.Instant {
	transit := f.gauge.RTT*3/4 + min(f.gauge.Queue, f.ahead(now))
	if now.Sub(f.gauge.Reported) > overdue {
		transit = 0
	}
	return now.Add(max(transit, writeSlack) - media.Deadline)
}

// oldestKeyframe is oldestOnTime for a keyframe to start from. One that has
// waited must have time to spare: if it comes late, the next is a long way off.
func (f *Feed) oldestKeyframe(now, oldest units.Instant) units.Instant {
	if !f.stream.begun {
		return oldest
	}
	takes := max(f.decision.Pace, leastPace/10).TimeFor(f.view.Ladder[f.stream.wanted].Keyframe)
	fresh := now.Add(-f.stream.age - 2*stagger)
	return max(oldest, min(fresh, oldest.Add(takes+f.gauge.RTT+f.gauge.Margin())))
}

func (f *Feed) dropLate(now, oldest units.Instant) {
	if p := f.stream.pending(); f.stream.lost() || p != nil && p.Captured < oldest {
		f.giveUp(now)
	}
	for {
		_, lost := f.repairs.pending()
		if lost == nil {
			return
		}
		if p := f.Camera.Tracks[lost.layer].At(lost.index); p != nil && p.Captured >= oldest {
			return
		}
		if f.repairs.done(lost); !lost.lost {
			continue // the picture may be whole, and a report will tell if it is not
		}
		lost.tries = maxTries
		f.Counts.LateRepairs++
		// Parity may have made up for it, which only the viewer can tell.
		if lost.sent >= f.stream.keyframeSent && f.guard.share == 0 {
			f.giveUp(now) // no keyframe since has made up for it
		}
	}
}
