package upload

import (
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/media"
	"github.com/steadycast/steadycast/internal/protocol/session"
)

const (
	// tooOld leaves the shell its time to write a packet before the deadline.
	tooOld = media.Deadline - 30*time.Millisecond
	// lastMoment is about what a keyframe takes to be paced out.
	lastMoment = 50 * time.Millisecond
	// remembered is how many of a layer's packets can be repaired: the
	// deadline's worth at 25 Mbps.
	remembered = 1024
	maxRepairs = 256
)

// lane is one layer's RTP stream.
type lane struct {
	session.Stream
	layer       media.Layer
	track       *media.Track
	seq, rtxSeq uint16

	on                   bool
	next                 media.Index
	frameStart, frameEnd media.Index   // of the frame that is next
	finished             units.Instant // when a frame's last packet was last sent
	// adrift says that the next packet sent must start a keyframe; asked, that
	// the far end would like one.
	adrift, asked bool
	broke         bool // it went adrift, and the uplink has not been told
	// seam is set until the far end has been told which frame the lane follows.
	seam    bool
	follows media.Timestamp

	history []record // by sequence number
	repairs []uint16
	parity  guard
}

// record is what was sent under one sequence number.
type record struct {
	index  media.Index
	again  units.Instant // when it was last repaired; Never while it is queued
	seq    uint16
	used   bool
	isSeam bool
}

// start makes the lane go on from the end of a frame that the far end has. If
// that is nil, or no longer here, the lane starts with a keyframe.
func (l *lane) start(held *media.Timestamp) {
	if l.history == nil {
		l.history = make([]record, remembered)
	}
	l.on, l.adrift, l.seam, l.next = true, true, false, l.track.Head()
	if held == nil {
		return
	}
	if end, ok := l.track.Newest(*held); ok {
		l.adrift, l.seam, l.next, l.follows = false, true, end+1, l.track.At(end).Timestamp
	}
}

// peek returns the next packet worth sending, which was captured after oldest, or nil.
func (l *lane) peek(oldest units.Instant) *media.Packet {
	for ; l.on && l.next < l.track.Head(); l.next++ {
		p := l.track.At(l.next)
		if p == nil || p.Captured <= oldest {
			l.broke, l.adrift, l.seam = l.broke || !l.adrift, true, false
		} else if p.First && p.Keyframe {
			l.adrift, l.asked, l.seam = false, false, false
			return p
		} else if !l.adrift {
			return p
		}
	}
	return nil
}

// frame returns the size of the frame that is next, and of what is unsent of it.
func (l *lane) frame() (whole, rest units.Bytes) {
	if l.frameEnd <= l.next {
		l.frameStart = l.next
		for l.frameEnd = l.next + 1; l.frameEnd < l.track.Head() && !l.track.At(l.frameEnd-1).Last; l.frameEnd++ {
		}
	}
	each := units.Bytes(len(l.track.At(l.next).Payload)) + header
	return each * units.Bytes(l.frameEnd-l.frameStart), each * units.Bytes(l.frameEnd-l.next)
}

// number returns the next sequence number, and remembers what it stands for.
func (l *lane) number(r record) uint16 {
	r.seq, r.used = l.seq, true
	l.history[l.seq%remembered] = r
	l.seq++
	return r.seq
}

func (l *lane) lookUp(seq uint16) *record {
	if l.history == nil || !l.history[seq%remembered].used || l.history[seq%remembered].seq != seq {
		return nil
	}
	return &l.history[seq%remembered]
}

// nack queues a repair, unless the last one of that packet left within spacing.
func (l *lane) nack(now units.Instant, seq uint16, spacing time.Duration) {
	r := l.lookUp(seq)
	if r != nil && r.again != units.Never && now.Sub(r.again) >= spacing && len(l.repairs) < maxRepairs {
		r.again, l.repairs = units.Never, append(l.repairs, seq)
	}
}

// nextRepair takes the next repair that can still be of use off the queue. A
// seam comes back as the packet that it follows.
func (l *lane) nextRepair(now, oldest units.Instant) (*record, *media.Packet) {
	for len(l.repairs) > 0 {
		r := l.lookUp(l.repairs[0])
		l.repairs = append(l.repairs[:0], l.repairs[1:]...)
		if r == nil {
			continue
		}
		r.again = now
		if p := l.track.At(r.index); p != nil && p.Captured > oldest {
			return r, p
		}
	}
	return nil, nil
}
