package tap

import (
	"encoding/binary"
	"math/bits"
)

// numbering follows the sequence numbers of RTP over TCP. A server leaves packets out for a client that was slow
// for a moment, and may pass on the gaps and restarts of its own source. ffmpeg would take any oddity for
// a loss, and drop what seems to come too late. So it gets numbers of our own, which skip just where packets are missing.
type numbering struct {
	last     rtpPlace
	kinds    [128]rtpKind // by payload type
	habit    uint32       // a bit for each of the last frames, set if numbers were left out before it
	honest   bool         // its numbers are known to be the video's alone
	clean    int          // frames in a row with none left out
	pushed   bool
	withhold int // frames
}

type rtpPlace struct {
	seen, marker bool
	number       uint16
	stamp        uint32
}

type rtpKind struct {
	rtpPlace
	ours    uint16
	swapped bool // perhaps: just one is missing before the newest
}

// A server that counts its sound and its video as one leaves a few numbers out before many frames, and loses nothing.
const habitualFrames, mostHabitual = 6, 16

// It does so from the start, so one that has numbered honestFrames in a row truly is never forgiven.
const honestFrames = 32

// take renumbers a packet. It reports whether to pass it on, and whether some are missing before it.
func (n *numbering) take(packet []byte) (pass, lost bool) {
	if len(packet) < 8 || packet[1] >= 192 && packet[1] <= 223 { // RTCP (RFC 5761, section 4)
		return true, false
	}
	at := rtpPlace{true, packet[1]&0x80 != 0, binary.BigEndian.Uint16(packet[2:]), binary.BigEndian.Uint32(packet[4:])}
	kind := &n.kinds[packet[1]&0x7f]
	if at == kind.rtpPlace {
		return false, false
	}
	if kind.swapped && at.number == kind.number-1 { // two were swapped, which ffmpeg's queue puts right
		kind.swapped = false
		binary.BigEndian.PutUint16(packet[2:], kind.ours-1)
		return n.withhold == 0, false
	}
	lost = kind.seen && at.number != kind.number+1 && at.number != n.last.number+1
	if kind.marker && n.habitual(lost, at.number-kind.number) {
		lost = false
	}
	kind.swapped = lost && at.number == kind.number+2
	if at.stamp != kind.stamp {
		n.withhold = max(n.withhold-1, 0)
	}
	if !kind.seen {
		kind.ours = at.number - 1
	}
	if kind.ours++; lost {
		kind.ours++
	}
	if lost && n.pushed { // ffmpeg then heeds no numbers, so the loss must show in the timestamps
		n.withhold = 2
	}
	n.last, kind.rtpPlace = at, at
	binary.BigEndian.PutUint16(packet[2:], kind.ours)
	return n.withhold == 0, lost
}

// habitual takes the step in numbers from one frame to the next, and reports whether a gap there is the server's way.
func (n *numbering) habitual(gap bool, step uint16) bool {
	if n.habit, n.clean = n.habit<<1, n.clean+1; gap {
		n.clean = 0
	}
	if n.honest = n.honest || n.clean >= honestFrames; !gap || n.honest || step > mostHabitual {
		return false
	}
	n.habit |= 1
	return bits.OnesCount32(n.habit) >= habitualFrames
}
