// Package tcp carries datagrams on TCP connections, as ICE-TCP or on a WebSocket. It owns
// the connections and their goroutines, and keeps video from leaving them late.
// It knows nothing of sessions.
package tcp

import (
	"bufio"
	"errors"
	"net"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/coder/websocket"
	"golang.org/x/time/rate"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/transport/link"
)

const (
	// TCP delivers everything however late, so what is late must be kept from it. A feed
	// sees to that, by Backlog. These bounds are for a far end that has stopped reading:
	// the kernel, or the sluice, takes session.MaxUnsent, and the rest is soon dropped.
	maxTCPQueue = 256 // datagrams: a keyframe of the top layer
	maxTCPWait  = 100 * time.Millisecond
	// A datagram that takes over promptly to reach the kernel has been kept waiting.
	promptly = 3 * time.Millisecond
)

// Receiver takes what connections read, on their own goroutines.
type Receiver interface {
	// Arrive counts a datagram, and queues a copy for the loop.
	Arrive(from link.Route, data []byte)
	// Sync returns once the loop has seen all that has arrived.
	Sync()
	// Broke says that a connection which was claimed has ended.
	Broke(link.Route)
}

// Link is a link on one TCP connection: ICE-TCP (RFC 6544), or a WebSocket.
type Link struct {
	conn   net.Conn // the kernel's
	writer *countedConn
	framer framer
	count  *link.Counters
	queue  chan waiting // nil if it is written directly
	done   chan struct{}
	once   sync.Once

	writing sync.Mutex // directly

	waiting atomic.Int32                 // datagrams in the queue, or being written
	claimed atomic.Bool                  // by a session
	dawdled atomic.Bool                  // over some datagram, since this was last read
	pace    atomic.Pointer[rate.Limiter] // of reading, once an accepted session has claimed it
	expiry  expiry
	uplink  uplink
	exempts bool // see ExemptDatagrams

	strangers *strangers  // that it was among at first; nil unless a Port accepted it
	unclaimed *time.Timer // closes a stranger's
}

type waiting struct {
	data            []byte
	queued, expires units.Instant
}

// NewICE returns a link for ICE-TCP.
func NewICE(conn net.Conn, count *link.Counters) *Link {
	counted := &countedConn{Conn: conn}
	return newFramedLink(counted, &lengthPrefix{in: bufio.NewReader(conn), out: counted}, count).withQueue()
}

// NewWebSocket returns a link for a WebSocket, which is on conn. If bytes is set, it limits reading.
func NewWebSocket(socket *websocket.Conn, conn net.Conn, bytes *rate.Limiter, count *link.Counters) *Link {
	counted := beneathTLS(conn)
	counted.pace.Store(bytes)
	l := newFramedLink(counted, messages{socket}, count)
	l.expiry.mu.Lock()
	defer l.expiry.mu.Unlock()
	if !counted.accepted || !l.expiry.sluiceOn(counted) {
		return l.withQueue()
	}
	return l
}

func newFramedLink(conn *countedConn, f framer, count *link.Counters) *Link {
	l := &Link{conn: conn.Conn, writer: conn, framer: f, count: count, done: make(chan struct{})}
	l.expiry.conn, l.expiry.written, l.expiry.expire = l.conn, &conn.written, func() {
		count.ExpiredConnections.Add(1)
		l.Reset()
	}
	_, l.expiry.srtp = f.(*lengthPrefix)
	return l
}

// withQueue gives a link whose writes may wait a goroutine for them.
func (l *Link) withQueue() *Link {
	l.queue = make(chan waiting, maxTCPQueue)
	go l.writeAll()
	return l
}

// IsWebSocket tells a WebSocket from ICE-TCP.
func (l *Link) IsWebSocket() bool {
	_, is := l.framer.(messages)
	return is
}

// NetConn returns the connection that the kernel knows.
func (l *Link) NetConn() net.Conn { return l.conn }

// Remote returns the far end's address.
func (l *Link) Remote() netip.AddrPort { return link.AddrPort(l.conn.RemoteAddr()) }

// Serve starts to read the connection, and returns its route.
func (l *Link) Serve(to Receiver) link.Route {
	limitUnsent(l.conn)
	useReno(l.conn)
	r := link.Route{Link: l, Addr: l.Remote()}
	read := func() {
		l.readAll(to, r)
		l.Close()
		if l.unclaimed != nil {
			l.unclaimed.Stop() // or it keeps the link and its buffers, of which anybody can make thousands a second
		}
		if l.leaveStrangers(); l.claimed.Load() {
			to.Broke(r)
		}
	}
	if polled := l.writer.polled.Load(); polled != nil {
		polled.serve(read)
	} else {
		go read()
	}
	return r
}

// Pace limits how many datagrams are read a second, unless that is limited already.
func (l *Link) Pace(datagrams *rate.Limiter) { l.pace.CompareAndSwap(nil, datagrams) }

// PaceWith has the connection share another's limit.
func (l *Link) PaceWith(other *Link) { l.Pace(other.pace.Load()) }

// ExemptDatagrams has a WebSocket's limit on bytes count only those that make no datagram. Call it before Serve.
func (l *Link) ExemptDatagrams() { l.exempts = true }

// messageOverhead is the most that a client's frame and a TLS record add to a datagram.
const messageOverhead = 8 + 69

func (l *Link) readAll(to Receiver, from link.Route) {
	buffer := make([]byte, link.MaxDatagram+1)
	for read := 0; read < MaxStrangerDatagrams || l.claimed.Load(); read++ {
		if pace := l.pace.Load(); pace != nil {
			l.writer.sleep(pace.Reserve().Delay())
		}
		data, err := l.framer.read(buffer)
		if errors.Is(err, errGarbage) {
			l.count.Drop(link.Garbage, 1)
		}
		if err != nil {
			return
		}
		if l.exempts { // it has been counted already, so as much of what follows is not
			l.writer.exempt = min(l.writer.exempt+len(data)+messageOverhead, int(session.MaxUnsent))
		}
		if to.Arrive(from, data); !l.claimed.Load() {
			// Once the loop has seen this, it has been claimed if it is going to be.
			to.Sync()
		}
	}
}

// Write implements link.Link.
func (l *Link) Write(trains []link.Train, expires units.Instant) {
	if l.queue == nil {
		l.writeDirectly(trains, expires)
		return
	}
	now := link.Now()
	for _, t := range trains {
		for _, data := range t.Datagrams {
			l.waiting.Add(1)
			select {
			case l.queue <- waiting{slices.Clone(data), now, min(expires, l.uplink.lastChance(now, data))}:
			default:
				l.waiting.Add(-1)
				l.count.Drop(link.Overflow, 1)
			}
		}
	}
}

func (l *Link) writeAll() {
	defer l.finish()
	for {
		var f waiting
		select {
		case f = <-l.queue:
		case <-l.done:
			select {
			case f = <-l.queue: // a goodbye, perhaps
			default:
				return
			}
		}
		l.awaitRoom(f.expires)
		if !l.write(f.data, f.expires) {
			return
		}
		if link.Now().Sub(f.queued) > promptly {
			l.dawdled.Store(true)
		}
		l.waiting.Add(-1)
	}
}

// write writes or drops a datagram, and reports false if the connection has failed.
func (l *Link) write(data []byte, expires units.Instant) bool {
	if link.Now() > expires || !l.expiry.admit(data) {
		l.count.Drop(link.Stale, 1)
		return true
	}
	if l.framer.write(data) != nil {
		return false
	}
	l.expiry.wrote()
	l.count.Sent(1, len(data))
	return true
}

// finish follows the last write. It may wait for as long as a lease.
func (l *Link) finish() {
	l.discardBacklog()
	l.expiry.close()
	l.framer.close()
}

// Close implements link.Link. What is queued has a moment to leave.
func (l *Link) Close() {
	l.once.Do(func() {
		close(l.done)
		_ = l.conn.SetWriteDeadline(time.Now().Add(maxTCPWait)) // fails only if it is closed already
		if l.queue == nil {
			go l.finishDirectly()
		}
	})
}

// Reset ends the connection at once, and takes back what the kernel has yet to deliver.
func (l *Link) Reset() {
	setLinger(l.conn, discard)
	l.conn.Close()
	l.Close()
}
