package upload

import (
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/media"
)

// graceLingers is how long a publisher goes on for delayed viewers who have gone. They may be following it to another relay.
const graceLingers = 4 * time.Second

// overtime is the grace that a sender gives its video. Live and delayed viewers share each layer's one stream, in which
// an old frame would hold up the new. So there is none unless frames come to the sender too old for live viewers anyway.
type overtime struct {
	wanted time.Duration // by the far end
	grace  time.Duration // in force
	until  units.Instant

	heads [media.MaxLayers]media.Index // of the tracks, when last seen
	peak  time.Duration                // the oldest that frames have come since it began
}

// reviewOvertime looks at what has come since it was last called.
func (s *Sender) reviewOvertime(now units.Instant) {
	o, wanted := &s.overtime, s.overtime.wanted
	if s.publishing() {
		wanted = s.source.want(now, wanted)
	}
	if wanted == 0 {
		o.grace = 0
		return
	}
	for i := range s.lanes {
		track := s.lanes[i].track
		if p := track.At(track.Head() - 1); p != nil && track.Head() != o.heads[i] {
			s.noteAge(now, now.Sub(p.Captured))
		}
		o.heads[i] = track.Head()
	}
	if o.grace = wanted; now >= o.until {
		o.grace, o.peak = 0, 0
	}
}

func (s *Sender) noteAge(now units.Instant, age time.Duration) {
	o := &s.overtime
	if !media.PastLive(age + s.flight.Gauge.RTT) { // the far end counts a whole round trip
		return
	}
	if o.until, o.peak = now.Add(media.Deadline), max(o.peak, age); age < o.peak-harmfulDelay {
		o.peak = age
		s.Stalled(now) // a source that catches up sends faster than its rate, and no layer is to be shed for that
	}
}

// want takes the grace that the active relay wants, and returns the one to go by.
func (s *Source) want(now units.Instant, grace time.Duration) time.Duration {
	if grace >= s.Grace() || now.Sub(s.gracedAt) >= graceLingers {
		s.camera.SetGrace(grace)
		s.gracedAt = now
	}
	return s.Grace()
}

// Grace returns how far past the deadline a frame may be, and still be of use to somebody.
func (s *Source) Grace() time.Duration { return s.camera.Grace() }

// stalledAt returns when the source last had a frame, if those that it owes could still be of use, and otherwise now.
func (s *Source) stalledAt(now units.Instant) units.Instant {
	if now.Sub(s.writtenAt) < min(s.Grace(), graceLingers) {
		return s.writtenAt
	}
	return now
}
