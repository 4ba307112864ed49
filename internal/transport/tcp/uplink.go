package tcp

import (
	"sync"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/media"
	"github.com/steadycast/steadycast/internal/transport/link"
)

// A relay ends a viewer's connection to take late video back: see perishable.go. A publisher's carries every viewer's
// picture, and its relay drops what is late, so there it is enough that late video holds up no other. Its datagrams
// wait whole, outside the kernel, and each is dropped if it is due first. The relay takes that for a loss.

const (
	// uplinkUnsent is what the kernel may hold that it has yet to send: enough to fill segments, and to send at the next acknowledgement.
	uplinkUnsent = 4 << 10
	uplinkLook   = time.Millisecond
)

// uplink is when a publisher's frames are due.
type uplink struct {
	mu     sync.Mutex
	dated  bool
	frames Perishables
}

// DropLate says when a publisher's frame is of no more use, and so when those around it are.
func (l *Link) DropLate(frame media.Timestamp, due units.Instant) {
	l.uplink.mu.Lock()
	defer l.uplink.mu.Unlock()
	l.uplink.dated = true
	l.uplink.frames.Date(frame, due)
}

func (u *uplink) inUse() bool {
	u.mu.Lock()
	defer u.mu.Unlock()
	return u.dated
}

// lastChance returns until when a datagram that is queued now may be written.
func (u *uplink) lastChance(now units.Instant, datagram []byte) units.Instant {
	u.mu.Lock()
	defer u.mu.Unlock()
	switch {
	case !u.dated:
		return now.Add(maxTCPWait)
	case isRTP(datagram):
		return min(now.Add(media.Deadline), u.frames.DueOf(datagram))
	default:
		return now.Add(media.Deadline)
	}
}

// awaitRoom returns once a publisher's kernel has sent nearly all that it was given, or at a datagram's expiry.
func (l *Link) awaitRoom(expires units.Instant) {
	for l.uplink.inUse() && link.Now() <= expires && unsent(l.conn) > uplinkUnsent {
		time.Sleep(uplinkLook)
	}
}

// discardBacklog keeps a connection that a publisher has left from delivering its video when a cut heals, beside the new one's.
func (l *Link) discardBacklog() {
	if l.uplink.inUse() && SeesIntoTCP {
		for until := link.Now().Add(media.Deadline); unacknowledged(l.conn) > 0; time.Sleep(10 * uplinkLook) {
			if link.Now() > until {
				l.Reset()
				return
			}
		}
	}
}

func isRTP(datagram []byte) bool { return link.IsRTPOrRTCP(datagram) && !link.IsRTCP(datagram) }
