package tap

import (
	"encoding/binary"

	"github.com/bluenviron/gortsplib/v5/pkg/base"
)

// numbering follows the sequence numbers of RTP over TCP. A server leaves packets out for a client that was slow
// for a moment, and may pass on the gaps and restarts of its own source. ffmpeg would take any oddity for
// a loss, and drop what seems to come too late. So it gets numbers of our own, which skip just where packets are missing.
// Some servers count all their streams as one, so a number is missing only if no packet of any stream has had it.
type numbering struct {
	kinds    [128]rtpKind // on the video's channel, by payload type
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
	accounted uint16 // every number up to this one has been seen, here or elsewhere
	ours      uint16
	swapped   bool // perhaps: just one is missing before the newest
	fragments fragments
}

// isRTCP tells a report from a packet on one channel (RFC 5761 §4).
func isRTCP(packet []byte) bool { return len(packet) > 1 && packet[1] >= 192 && packet[1] <= 223 }

// account takes a packet of any stream.
func (n *numbering) account(packet []byte) {
	if len(packet) < 8 || isRTCP(packet) {
		return
	}
	number := binary.BigEndian.Uint16(packet[2:])
	for i := range n.kinds {
		if kind := &n.kinds[i]; kind.accounted+1 == number {
			kind.accounted = number
		}
	}
}

// take renumbers a packet on the video's channel. It reports whether to pass it on, and whether some are missing before it.
func (n *numbering) take(packet []byte) (pass, lost bool) {
	if len(packet) < 8 || isRTCP(packet) {
		return false, false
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
	lost = kind.seen && at.number != kind.number+1 && at.number != kind.accounted+1
	kind.swapped = lost && at.number == kind.number+2
	lost = kind.fragments.skips(packet) || lost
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
	n.account(packet)
	kind.rtpPlace, kind.accounted = at, at.number
	binary.BigEndian.PutUint16(packet[2:], kind.ours)
	return n.withhold == 0, lost
}

// gapless numbers the packets of each other channel without a gap, since ffmpeg does not say which stream has missed some.
type gapless [256]uint16

func (g *gapless) renumber(frame *base.InterleavedFrame) (ok bool) {
	if ok = len(frame.Payload) >= 8; ok {
		binary.BigEndian.PutUint16(frame.Payload[2:], g[byte(frame.Channel)])
		g[byte(frame.Channel)]++
	}
	return ok
}
