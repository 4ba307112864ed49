package ingest

import (
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/codec"
	"github.com/steadycast/steadycast/internal/protocol/media"
	"github.com/steadycast/steadycast/internal/protocol/reorder"
)

const (
	// seamWait is how long a stream that resumes after some frame waits for that
	// frame to come by the old way, before it settles for a keyframe.
	seamWait = 120 * time.Millisecond
	seamPoll = 4 * time.Millisecond
	// forgotten is the age at which a track's end no longer has a say, long
	// before its timestamp could be mistaken for one from the future.
	forgotten = time.Minute
)

// fit is how a packet relates to the end of a track.
type fit uint8

const (
	next     fit = iota // it comes next
	had                 // the track is past it
	unproven            // something may be missing in between
)

// splice keeps a Track's rule, that it decodes from any keyframe onward, for a
// writer that may not be the only one. Every session of a timeline carries the
// same packets, so a packet is known by its timestamp and its place in its frame.
type splice struct {
	// joined says that the writer's last packet is in the track, and head is
	// where the track ended when this writer last added to it.
	joined bool
	head   media.Index
	// newest is the timestamp of the writer's latest frame, if it has begun any, and
	// repeats says that the frame it is in did not go beyond that.
	newest         media.Timestamp
	begun, repeats bool
}

// write appends p if it comes next.
func (s *splice) write(now units.Instant, track *media.Track, p codec.Piece) fit {
	if p.First {
		p.Linked = p.Linked && !s.repeats
	}
	f := next
	if p.First || !s.joined || s.head != track.Head() || track.At(s.head-1) == nil {
		f = place(now, track, p)
	}
	if p.First {
		s.begin(p.Timestamp, f)
	}
	if s.repeats {
		f = unproven
	}
	s.joined, s.head = f != unproven, -1
	if f == next {
		track.Append(now, p.Packet)
		s.head = track.Head()
	}
	return f
}

// begin notes the start of a frame. One writer never brings a frame twice, so one that
// goes no further than its last is no copy. It is a frame that the track cannot
// take, and whose timestamp must not pass for that of the frame that it has.
func (s *splice) begin(t media.Timestamp, f fit) {
	step := t.Sub(s.newest)
	if s.repeats = s.begun && f != next && step <= 0 && step > -forgotten; !s.repeats {
		s.newest, s.begun = t, true
	}
}

// resume says that the writer goes on from the end of the frame stamped t.
func (s *splice) resume(t media.Timestamp) {
	s.joined, s.newest, s.begun, s.repeats = false, t, true, false
}

func place(now units.Instant, track *media.Track, p codec.Piece) fit {
	end := track.At(track.Head() - 1)
	if end == nil || now.Sub(end.Captured) > forgotten {
		if p.First && p.Keyframe {
			return next
		}
		return unproven
	}
	switch later := p.Timestamp.Sub(end.Timestamp); {
	case later < 0, later == 0 && (p.First || end.Last):
		return had
	case p.First && (p.Keyframe || p.Linked && end.Last && p.Follows == end.Timestamp):
		return next
	case p.First || later > 0:
		return unproven
	}
	switch first := track.At(track.Head() - media.Index(p.Nth)); {
	case first == nil || first.Timestamp != p.Timestamp:
		return unproven
	case first.First:
		return next
	}
	return had
}

// isSeam reports whether p is a sender's way of saying "I go on from the end
// of the frame with this timestamp": a marker with no payload.
func (s *Session) isSeam(p *reorder.Packet) bool {
	return s.Steered && p.Marker && len(p.Payload) == 0
}

// awaitsOtherWriter reports whether the frame that a seam names is still on its
// way by another session, as when a publisher moves to this relay and its last
// frames are crossing the backbone from the old one.
func awaitsOtherWriter(now units.Instant, track *media.Track, seam *reorder.Packet) bool {
	end := track.At(track.Head() - 1)
	if end == nil || now.Sub(end.Captured) > media.Deadline || now.Sub(seam.Arrived) >= seamWait {
		return false
	}
	behind := seam.Timestamp.Sub(end.Timestamp)
	return behind > 0 || behind == 0 && !end.Last
}
