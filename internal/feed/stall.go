package feed

import (
	"time"

	"github.com/steadycast/steadycast/internal/media"
	"github.com/steadycast/steadycast/internal/units"
)

const (
	// A report that waited this long to be read would inflate the round trip.
	unread = 50 * time.Millisecond
	// For catchUpFor after the relay was held up, a backlog is its doing.
	catchUpFor = 150 * time.Millisecond
	// A keyframe is worth skipping to if it has waited this much longer than usual,
	// and would not otherwise arrive with time to spare.
	worthSkipping, safely = 30 * time.Millisecond, 50 * time.Millisecond
)

// skipToKeyframe drops the part of a stall's backlog that a keyframe has made
// needless. Were the keyframe to wait its turn and come late, the picture would
// stop until the ration allowed another.
func (f *Feed) skipToKeyframe(now units.Instant) {
	s := &f.stream
	if now.Sub(f.delayed) > catchUpFor || s.backlog(now) < worthSkipping || s.pending().Keyframe {
		return
	}
	takes := f.pace().TimeFor(f.view.Ladder[s.layer].Keyframe)
	if s.age+s.backlog(now)+takes+f.gauge.RTT+f.gauge.Queue < media.Deadline-safely {
		return
	}
	track := &f.Camera.Tracks[s.layer]
	for i := s.next; i < track.Head(); i++ {
		if p := track.At(i); p.First && p.Keyframe {
			s.next, s.midFrame = i, false
			f.Counts.LateFrames++
			return
		}
	}
}
