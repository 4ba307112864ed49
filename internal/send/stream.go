package send

import (
	"time"

	"github.com/steadycast/steadycast/internal/base/ring"
	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/bwe/path"
	"github.com/steadycast/steadycast/internal/protocol/media"
	"github.com/steadycast/steadycast/internal/protocol/parity"
	"github.com/steadycast/steadycast/internal/protocol/wire"
)

// Packet is where to find one that was sent, and what has become of it. Two fit in a cache line.
type Packet struct {
	Index           media.Index   // padding is in no track, and has its timestamp here
	Sent            units.Instant // most recently
	transportSeq    uint16        // of its latest sending
	padding         uint16        // the size of padding that took a sequence number
	Age             uint16        // of its frame when it was first sent, in milliseconds
	Layer           media.Layer   // NoLayer for padding
	payloadType     uint8         // of padding, since the camera's codec may change
	Tries           uint8
	Parity          uint8 // how many parity packets came next, of those not known to be lost
	queued, Arrived bool
	marked          bool // it has the marker bit, and no payload
	Strayed         bool // it was not lost on the link, but never got on to it
	Missed          bool // some sending of it failed, by a report
	Lost            bool // its latest sending failed, by a report: a NACK may be a guess
}

// Stream is one RTP stream of a Link: the packets that it has lately sent, and which of them to send again.
type Stream struct {
	ID        uint8 // among its Link's, from 1
	Ranked    bool  // its keyframes say their layer
	turned    bool  // it has sent a frame that was not upright
	rtxSeq    uint16
	SSRC, RTX uint32
	Offset    media.Timestamp // is added to every timestamp
	Departure wire.Departure  // that its next video is to state
	// The Log keeps Most packets, and none that was last sent Memory before the newest.
	Most   int
	Memory time.Duration

	Log      ring.Ring[Packet] // numbered by RTP sequence number
	Keyframe int64             // the number that the last one began at
	turnedAt int64             // the number of the first packet that was turned
	queue    ring.Ring[int64]  // holds each at most once, so the log bounds it
	encoder  parity.Encoder
}

// Add enters the packet with the next number.
func (s *Stream) Add(p Packet) {
	for s.Log.Len() > 0 && (s.Log.Len() == s.Most || p.Sent.Sub(s.Log.Oldest().Sent) > s.Memory) {
		s.Log.Pop()
	}
	s.Log.Push(p)
}

// addFrame enters the first of so many packets that are sent together, and the others after it.
func (s *Stream) addFrame(p Packet, count int) {
	for range count {
		s.Add(p)
		p.Index, p.transportSeq = p.Index+1, p.transportSeq+1
	}
}

// Find returns the number that a sequence number stands for, and its packet, or nil.
func (s *Stream) Find(seq uint16) (int64, *Packet) {
	n := wire.Unwrap(s.Log.Head(), seq)
	return n, s.Log.At(n)
}

// Repair queues the packet numbered n, which is p, to be sent again.
func (s *Stream) Repair(n int64, p *Packet) {
	if !p.queued && !p.Arrived && p.Layer != media.NoLayer {
		p.queued = true
		s.queue.Push(n)
	}
}

// Repairs returns how many are queued.
func (s *Stream) Repairs() int { return s.queue.Len() }

// Pending returns the next packet to repair, and its number.
func (s *Stream) Pending() (int64, *Packet) {
	for s.queue.Len() > 0 {
		n := *s.queue.Oldest()
		if p := s.Log.At(n); p != nil && !p.Arrived {
			return n, p
		}
		s.queue.Pop()
	}
	return 0, nil
}

// Done takes p, the Pending packet, off the queue.
func (s *Stream) Done(p *Packet) {
	p.queued = false
	s.queue.Pop()
}

// Forgo takes off the queue all but those to keep.
func (s *Stream) Forgo(keep func(*Packet) bool) {
	for range s.queue.Len() {
		n := *s.queue.Oldest()
		if s.queue.Pop(); s.Log.At(n) == nil {
			continue
		}
		p := s.Log.At(n)
		if p.queued = false; keep(p) {
			s.Repair(n, p)
		}
	}
}

func (s *Stream) entry(seq uint16) path.Sent { return path.Sent{Seq: seq, Stream: s.ID} }
