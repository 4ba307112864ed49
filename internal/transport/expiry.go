package transport

import (
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/steadycast/steadycast/internal/session"
	"github.com/steadycast/steadycast/internal/units"
)

// A datagram has left when its write returns. What is written to TCP may leave
// minutes later, when its viewer has long had another relay, and the only way to
// take it back is to end the connection. So a connection that carries video
// under a lease is ended
//
//   - by us, if the lease ends while some of that video is unacknowledged;
//   - by the kernel, if we are killed: closing it discards what it holds;
//   - by the kernel, if we are paused: it has a timeout that the lease sets.

// retimeEvery is how often the kernel's timeout is fitted to the path anew.
const retimeEvery = 200 * time.Millisecond

// UserTimeout returns the TCP_USER_TIMEOUT that ends a connection with its lease.
//
// It counts from the first retransmission timeout. By then the lease may have lost
// a round trip to the last acknowledgement, an RTO to the tail loss probe, and
// another to that timeout. It is at least one RTO, which lets the retransmission
// be answered, and is too short for a second.
func UserTimeout(lease, rtt, rto time.Duration) time.Duration { return max(lease-rtt-2*rto, rto) }

// OverTCP implements feed.TCP.
func (e *Endpoint) OverTCP(id session.ID) bool { return e.tcpLinkOf(id) != nil }

// Unsent implements feed.TCP.
func (e *Endpoint) Unsent(id session.ID) bool {
	l := e.tcpLinkOf(id)
	if l == nil {
		return false
	}
	e.outbox.settle()
	if l.waiting.Load() > 0 || unsent(l.conn) > 0 {
		return true
	}
	l.expiry.mu.Lock()
	defer l.expiry.mu.Unlock()
	return hasRetransmitted(l.conn) && l.expiry.holdsVideo()
}

// Backlog implements feed.TCP.
func (e *Endpoint) Backlog(id session.ID) time.Duration {
	if l := e.tcpLinkOf(id); l != nil {
		return backlog(l.conn)
	}
	return 0
}

// Expire implements feed.TCP.
func (e *Endpoint) Expire(id session.ID, at units.Instant, lease time.Duration) {
	if p := e.peer(id); p != nil {
		p.leaseEnds, p.lease = at, lease
		p.applyLease()
	}
}

// applyLease gives the session's lease, if it has one, to its connection, if it has one.
func (p *peer) applyLease() {
	if l, ok := p.route.link.(*tcpLink); ok && p.lease != 0 {
		l.expiry.set(p.leaseEnds, p.lease)
	}
}

func (e *Endpoint) tcpLinkOf(id session.ID) (l *tcpLink) {
	if p := e.peer(id); p != nil {
		l, _ = p.route.link.(*tcpLink)
	}
	return l
}

// expiry keeps the video on one connection from outliving its lease.
type expiry struct {
	conn    net.Conn
	written *atomic.Int64 // bytes that the kernel has taken
	expire  func()        // ends the connection

	mu       sync.Mutex
	at       units.Instant
	timer    *time.Timer // nil while there has been no lease
	retimed  units.Instant
	writing  bool  // video, just now
	videoEnd int64 // what written was after the newest
}

// set moves the time after which no video may leave.
func (x *expiry) set(at units.Instant, lease time.Duration) {
	x.mu.Lock()
	defer x.mu.Unlock()
	now := Now()
	if x.at = at; x.timer == nil {
		setLinger(x.conn, discard)
		x.timer = time.AfterFunc(at.Sub(now), x.enforce)
	} else {
		x.timer.Reset(at.Sub(now))
	}
	if now.Sub(x.retimed) >= retimeEvery {
		x.retimed = now
		limitRetransmission(x.conn, lease)
	}
}

func (x *expiry) enforce() {
	x.mu.Lock()
	defer x.mu.Unlock()
	if Now() >= x.at && x.holdsVideo() {
		x.expire()
	}
}

// holdsVideo reports whether the kernel may yet send some. During a write it errs toward yes.
func (x *expiry) holdsVideo() bool {
	return x.timer != nil && (x.writing || x.written.Load()-unacknowledged(x.conn) < x.videoEnd)
}

// admit reports whether a datagram may be written. If so, wrote follows, unless the write fails.
func (x *expiry) admit(datagram []byte) bool {
	if !isRTPOrRTCP(datagram) || isRTCP(datagram) {
		return true
	}
	x.mu.Lock()
	defer x.mu.Unlock()
	x.writing = x.timer == nil || Now() < x.at
	return x.writing
}

func (x *expiry) wrote() {
	x.mu.Lock()
	defer x.mu.Unlock()
	if x.writing {
		x.writing, x.videoEnd = false, x.written.Load()
	}
}

// close closes the connection. A goodbye that is behind video has until the lease's end to get through.
func (x *expiry) close() {
	if left := x.closeUnlessHolding(); left > 0 {
		time.Sleep(left)
		x.closeUnlessHolding()
	}
	x.conn.Close()
}

// closeUnlessHolding closes the connection in the ordinary way, which delivers what
// it holds, unless that is video. It then returns what is left of the lease.
func (x *expiry) closeUnlessHolding() time.Duration {
	x.mu.Lock()
	defer x.mu.Unlock()
	if x.holdsVideo() {
		return x.at.Sub(Now())
	}
	setLinger(x.conn, deliver)
	x.conn.Close()
	return 0
}

// What closing a connection does with the bytes that it still holds, as values of SO_LINGER.
const discard, deliver = 0, -1

func setLinger(conn net.Conn, linger int) {
	if tcp, ok := conn.(*net.TCPConn); ok {
		_ = tcp.SetLinger(linger) // fails only if it is closed already
	}
}
