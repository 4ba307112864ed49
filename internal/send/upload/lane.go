package upload

import (
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/media"
	"github.com/steadycast/steadycast/internal/send"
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
	send.Stream
	layer media.Layer
	track *media.Track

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

	parity guard
}

// start makes the lane go on from the end of a frame that the far end has. If
// that is nil, or no longer here, the lane starts with a keyframe.
func (l *lane) start(held *media.Timestamp) {
	l.on, l.adrift, l.seam, l.next = true, true, false, l.track.Head()
	if held == nil {
		return
	}
	if end, ok := l.track.Newest(*held); ok {
		l.adrift, l.seam, l.next, l.follows = false, true, end+1, l.track.At(end).Timestamp
	}
}

// stop ends a lane that the link has no room for, with its repairs.
func (l *lane) stop() {
	l.on, l.asked = false, false
	l.Forgo(func(*send.Packet) bool { return false })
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
	each := units.Bytes(len(l.track.At(l.next).Payload)) + send.Header
	return each * units.Bytes(l.frameEnd-l.frameStart), each * units.Bytes(l.frameEnd-l.next)
}

// nack queues a repair, unless the last one of that packet left within spacing.
func (l *lane) nack(now units.Instant, seq uint16, spacing time.Duration) {
	if n, p := l.Find(seq); p != nil && (p.Tries == 0 || now.Sub(p.Sent) >= spacing) && l.Repairs() < maxRepairs {
		l.Repair(n, p)
	}
}

// hasRepair drops the repairs that can no longer be of use, and reports whether any is left.
func (l *lane) hasRepair(now, oldest units.Instant) bool {
	for _, lost := l.Pending(); lost != nil; _, lost = l.Pending() {
		if p := l.track.At(lost.Index); p != nil && p.Captured > oldest {
			return true
		}
		l.Done(lost)
		lost.Sent, lost.Tries = now, 1
	}
	return false
}
