package upload

import (
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/media"
)

// graceLingers is how long a publisher goes on for delayed viewers who have gone. They may be following it to another relay.
const graceLingers = 4 * time.Second

// gainWithin is how soon a backlog must have shrunk, for the link to count as clearing it.
const gainWithin = time.Second

// overtime is the grace that a sender gives its video. Live and delayed viewers share each layer's one stream, in which
// an old frame would hold up the new. So there is none unless frames come to the sender too old for live viewers anyway.
type overtime struct {
	wanted time.Duration // by the far end
	grace  time.Duration // in force
	until  units.Instant

	heads [media.MaxLayers]media.Index // of the tracks, when last seen
	peak  time.Duration                // the oldest that frames have come since it began

	// A source that catches up may be faster than the link. That then has a backlog of its own to clear.
	clearingUntil units.Instant
	unsent        [media.MaxLayers]time.Duration // the oldest that each lane's next packet has been, since it last gained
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
		if o.heads[i] = track.Head(); now < o.clearingUntil {
			s.noteUnsent(now, i)
		}
	}
	if o.grace = wanted; now >= o.until {
		o.grace, o.peak, o.clearingUntil, o.unsent = 0, 0, 0, [media.MaxLayers]time.Duration{}
	}
}

func (s *Sender) noteAge(now units.Instant, age time.Duration) {
	o := &s.overtime
	if !media.PastLive(age + s.flight.Gauge.RTT) { // the far end counts a whole round trip
		return
	}
	if o.until, o.peak = now.Add(media.Deadline), max(o.peak, age); age < o.peak-harmfulDelay {
		o.peak = age
		s.gained(now)
	}
}

// noteUnsent keeps the grace for what a lane has yet to send.
func (s *Sender) noteUnsent(now units.Instant, layer int) {
	o, p := &s.overtime, s.lanes[layer].peek(s.oldestUseful(now))
	if p == nil || !s.clearing(now, p) {
		o.unsent[layer] = 0
		return
	}
	age := now.Sub(p.Captured)
	if o.until, o.unsent[layer] = now.Add(media.Deadline), max(o.unsent[layer], age); age < o.unsent[layer]-harmfulDelay {
		o.unsent[layer] = age
		s.gained(now)
	}
}

// gained says that a backlog has shrunk. That takes more than the layers' rate, and none is to be shed for it.
func (s *Sender) gained(now units.Instant) {
	s.overtime.clearingUntil = now.Add(gainWithin)
	s.Stalled(now)
}

// clearing reports whether a packet is of a backlog, and of use only to delayed viewers.
func (s *Sender) clearing(now units.Instant, p *media.Packet) bool {
	return now < s.overtime.clearingUntil && media.PastLive(now.Sub(p.Captured)+s.flight.Gauge.RTT)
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
	if now.Sub(s.writtenAt) < s.Grace() {
		return s.writtenAt
	}
	return now
}
