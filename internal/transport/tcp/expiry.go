package tcp

import (
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/media"
	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/transport/link"
)

// A datagram has left when its write returns. What is written to TCP may leave
// minutes later, when its viewer has long had another relay, and the only way to
// take it back is to end the connection. So a connection that carries video
// under a lease is ended
//
//   - by us, if the lease ends while some of that video is unacknowledged;
//   - by the kernel, if we are killed: closing it discards what it holds;
//   - by the kernel, if we are paused: it has a timeout that the lease sets.
//
// A proxy acknowledges what it has yet to deliver, and after a cut would pour that into
// the viewer's link, ahead of the new relay's video. So behind one, a connection is
// ended if its lease lapses on video and is not soon renewed. See perishable.go for one more reason to end it.

// retimeEvery is how often the kernel's timeout is fitted to the path anew.
const retimeEvery = 200 * time.Millisecond

// controlPatience is how long the kernel may go on repeating what is not video.
const controlPatience = 30 * time.Second

const (
	// A viewer is behind a proxy if its round trip is over twice the connection's, and this much more.
	proxyDistance = 10 * time.Millisecond
	// renewalTime, with two round trips, is how long a viewer that is still there takes to renew a lapsed lease.
	renewalTime = 200 * time.Millisecond
)

// Lease is how long a connection may carry video.
type Lease struct {
	Ends      units.Instant
	Length    time.Duration // zero if there is none
	RoundTrip time.Duration // the viewer's
	// Relieved says that this is the first connection of a session that has subflows.
	Relieved bool
}

// UserTimeout returns the TCP_USER_TIMEOUT that ends a connection with its lease.
//
// It counts from the first retransmission timeout. By then the lease may have lost
// a round trip to the last acknowledgement, an RTO to the tail loss probe, and
// another to that timeout. It is at least one RTO, which lets the retransmission
// be answered. It is always too short for a second one, which comes two RTOs later:
// an idle subflow may be written to late in the lease, and the kernel's timers run late.
func UserTimeout(lease, rtt, rto time.Duration) time.Duration {
	return min(max(lease-rtt-2*rto, rto), 2*rto-time.Millisecond)
}

// Expire moves the time after which no video may leave.
func (l *Link) Expire(lease Lease) { l.expiry.set(lease) }

// expiry keeps the video on one connection from outliving its lease.
type expiry struct {
	conn    net.Conn
	written *atomic.Int64 // bytes that the kernel or the sluice has taken
	expire  func()        // ends the connection
	srtp    bool          // its packets are sealed one by one, and not as a stream

	mu       sync.Mutex
	lease    Lease
	timer    *time.Timer // nil while there has been no lease
	retimed  units.Instant
	proxied  bool
	spared   bool          // it holds no video, so the kernel's timeout is not the lease's
	renewBy  units.Instant // zero unless the lease has lapsed behind a proxy
	writing  bool          // video, just now
	videoEnd int64         // what written was after the newest
	videoAt  units.Instant // and when that was

	perishables Perishables
	due         units.Instant // of the video being written
	freshness   *time.Timer
	freshnessAt units.Instant // when that fires, or zero

	window  window
	sluice  sluice
	sluiced bool // the video being written goes there
	loan    loan
}

// set moves the time after which no video may leave.
func (x *expiry) set(lease Lease) {
	x.mu.Lock()
	defer x.mu.Unlock()
	now := link.Now()
	left := max(lease.Ends.Sub(now), promptly) // if it has been cut short, the Pong that says so goes first
	resized := lease.Length != x.lease.Length
	if x.lease, x.renewBy = lease, 0; x.timer == nil {
		setLinger(x.conn, discard)
		x.timer = time.AfterFunc(left, x.enforce)
	} else {
		x.timer.Reset(left)
	}
	if resized || now.Sub(x.retimed) >= retimeEvery {
		x.retimed = now
		x.retime(lease.Relieved && now.Sub(x.videoAt) > media.Deadline && !x.holdsVideo())
		near := describe(x.conn).RoundTrip
		x.proxied = near > 0 && lease.RoundTrip > 2*near+proxyDistance
	}
}

// retime sets the kernel's timeout. A session ends with its first connection, which must
// therefore outlive a few losses of a control message while the video goes by subflows.
func (x *expiry) retime(spared bool) {
	if x.spared = spared; spared {
		GiveUpAfter(x.conn, controlPatience)
	} else {
		limitRetransmission(x.conn, x.lease.Length)
	}
}

func (x *expiry) enforce() {
	x.mu.Lock()
	defer x.mu.Unlock()
	switch now := link.Now(); {
	case now < x.lease.Ends:
	case x.holdsVideo(), x.renewBy != 0 && now >= x.renewBy:
		x.expire()
	case x.proxied && x.renewBy == 0 && x.videoAt > x.lease.Ends.Add(-x.lease.Length):
		// The wait runs from now, since it may be we who have been paused.
		x.renewBy = now.Add(2*x.lease.RoundTrip + renewalTime)
		x.timer.Reset(x.renewBy.Sub(now))
	}
}

// holdsVideo reports whether the kernel may yet send some. During a write it errs toward yes.
func (x *expiry) holdsVideo() bool {
	return x.timer != nil && (x.writing || x.acknowledged() < x.videoEnd)
}

// admit reports whether a datagram may be written. If so, wrote follows, unless the write fails.
func (x *expiry) admit(datagram []byte) bool {
	x.mu.Lock()
	defer x.mu.Unlock()
	if len(x.sluice.held) >= int(session.MaxUnsent) {
		return false
	}
	if !isRTP(datagram) {
		return true
	}
	now := link.Now()
	x.due, x.sluiced = x.perishables.DueOf(datagram), x.sluice.timer != nil
	if x.writing = now < x.due && (x.timer == nil || now < x.lease.Ends); x.writing {
		if x.checkFreshnessBy(x.due); x.spared {
			x.retime(false)
		}
	}
	return x.writing
}

func (x *expiry) wrote() {
	x.mu.Lock()
	defer x.mu.Unlock()
	if x.writing {
		x.writing, x.videoEnd, x.videoAt = false, x.written.Load(), link.Now()
		if !x.sluiced {
			x.perishables.Wrote(x.videoEnd, x.due)
		}
	}
}

// close closes the connection. A goodbye that is behind video has until the lease's end to get through.
func (x *expiry) close() {
	if left := x.closeUnlessHolding(); left > 0 {
		time.Sleep(left)
		x.closeUnlessHolding()
	}
	x.conn.Close()
	x.mu.Lock()
	defer x.mu.Unlock()
	x.loan.end()
}

// closeUnlessHolding closes the connection in the ordinary way, which delivers what
// it holds, unless that is video. It then returns how long that has to leave.
func (x *expiry) closeUnlessHolding() time.Duration {
	x.mu.Lock()
	defer x.mu.Unlock()
	if x.release(); x.holdsVideo() {
		return x.lease.Ends.Sub(link.Now())
	}
	if held := x.sluice.packets; len(held) > 0 {
		return held[len(held)-1].due.Sub(link.Now())
	}
	if x.spoilLent() != units.Never {
		return x.loan.packets[len(x.loan.packets)-1].due.Sub(link.Now())
	}
	if due := x.perishables.Next(x.left()); due != units.Never { // a plain player's, which has no lease
		return due.Sub(link.Now())
	}
	x.handOver(len(x.sluice.held))
	setLinger(x.conn, deliver)
	x.conn.Close()
	return 0
}

// What closing a connection does with the bytes that it still holds, as values of SO_LINGER.
const discard, deliver = 0, -1

func setLinger(conn net.Conn, linger int) {
	if tcp, ok := conn.(interface{ SetLinger(int) error }); ok {
		_ = tcp.SetLinger(linger) // fails only if it is closed already
	}
}
