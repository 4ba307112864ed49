package dating

import (
	"slices"
	"time"

	"github.com/steadycast/steadycast/internal/camera/decode"
	"github.com/steadycast/steadycast/internal/protocol/backlog"
)

// stays follows how long pictures are with us: from when their units reach this machine until they have been decoded.
//
// A backlog less that stay is the link's, and only that outlives a jump of the timestamps.
// Our own part goes as we catch up, which the new timestamps could not show.
type stays struct {
	lately, links []time.Duration // of the last pictures: their stays, and their backlogs less those
	onTime        time.Duration   // the least stay, when there last was no backlog

	jumped bool          // while our own part stood
	link   time.Duration // as it was then
	since  int           // pictures
}

// linkStood reports whether the last pictures reached this machine at their pace, and in no burst.
func (s *stays) linkStood() bool {
	return len(s.links) == decode.LeastSteps && slices.Sorted(slices.Values(s.links))[decode.LeastSteps/2]-slices.Min(s.links) <= backlog.Noise
}

func (s *stays) jump() {
	if s.since = 0; !s.jumped && len(s.links) > 0 && slices.Min(s.lately)-s.onTime > backlog.Noise {
		s.jumped, s.link = true, slices.Min(s.links)
	}
}

// unsettled reports whether a backlog of the link's may yet have to be put back.
func (s *stays) unsettled() bool { return s.jumped && s.link+s.onTime > backlog.Noise }

// followStay takes a picture that has just been dated.
func (d *Dater) followStay(p *decode.Picture) {
	if p.Unit.Arrived.IsZero() {
		return
	}
	s, stay := &d.stays, p.Arrived.Sub(p.Unit.Arrived)+p.Unit.Unread
	s.lately = append(s.lately[max(0, len(s.lately)-decode.LeastSteps+1):], stay)
	s.links = append(s.links[max(0, len(s.links)-decode.LeastSteps+1):], d.meter.Backlog()-stay)
	if s.since++; s.jumped && s.since > 2*decode.LeastSteps && d.meter.Steady() {
		if owed := s.link - slices.Min(s.links); owed.Abs() > backlog.Noise {
			d.meter.Owe(owed)
			p.Captured, s.links = p.Captured.Add(-max(owed, 0)), nil
		}
		s.jumped = false
	} else if !s.jumped && d.meter.OnTime() {
		s.onTime = slices.Min(s.lately)
	}
	// In a rush, packets that only queue can pass for pictures that the decoder holds.
	// That is safe for an age, but would give the picture an earlier moment's position.
	p.Margin = max(0, time.Duration(p.Held)*d.interval-s.onTime)
}
