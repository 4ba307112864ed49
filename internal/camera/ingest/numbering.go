package ingest

import (
	"cmp"
	"slices"

	"github.com/pion/rtp"
)

// How many packets may overtake one before it is given up. Over TCP a server may pass on two that were swapped before it.
const reorderedOverTCP, reorderedOverUDP, reorderedInAPull = 1, 16, 64

// numbering puts a video's RTP packets in order, and finds where some are missing. Over TCP too a server leaves
// packets out for a client that was slow, and may pass on the gaps and restarts of its own source.
// Some count all their streams as one, so a number is missing only if no packet of any stream has had it.
type numbering struct {
	room int
	pass func(p *rtp.Packet, lost bool)

	last   *rtp.Packet
	held   []*rtp.Packet
	others []uint16    // the numbers of other streams' packets since the last
	seen   [64]rtpName // by number
}

type rtpName struct {
	seen   bool
	number uint16
	stamp  uint32
}

// account takes the number of another stream's packet.
func (n *numbering) account(number uint16) {
	const most = 256
	n.others = append(n.others[max(0, len(n.others)-most+1):], number)
}

// take keeps a packet of the video until it is passed on.
func (n *numbering) take(p *rtp.Packet) {
	name, seen := rtpName{true, p.SequenceNumber, p.Timestamp}, &n.seen[int(p.SequenceNumber)%len(n.seen)]
	if *seen == name {
		return
	}
	*seen = name
	if n.follows(p) { // so any that is earlier came after it was given up
		n.held = slices.DeleteFunc(n.held, func(h *rtp.Packet) bool { return int16(h.SequenceNumber-p.SequenceNumber) < 0 || h.SSRC != p.SSRC })
	}
	n.held = append(n.held, p)
	n.release(n.room)
}

// release passes on what is in order, and gives up the missing packets that more than so many have overtaken.
func (n *numbering) release(room int) {
	for len(n.held) > 0 {
		next := slices.IndexFunc(n.held, n.follows)
		lost := next < 0
		if lost && len(n.held) <= room {
			return
		} else if lost {
			next = slices.Index(n.held, slices.MinFunc(n.held, func(a, b *rtp.Packet) int { return cmp.Compare(int16(a.SequenceNumber-b.SequenceNumber), 0) }))
		}
		n.last = n.held[next]
		n.held = slices.Delete(n.held, next, next+1)
		n.pass(n.last, lost)
	}
	n.others = n.others[:0]
}

func (n *numbering) follows(p *rtp.Packet) bool {
	if n.last == nil {
		return true
	}
	number := n.last.SequenceNumber + 1
	for number != p.SequenceNumber && slices.Contains(n.others, number) {
		number++
	}
	return number == p.SequenceNumber
}
