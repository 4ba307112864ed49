package transport

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/steadycast/steadycast/internal/session"
	"github.com/steadycast/steadycast/internal/units"
)

const (
	// TCP delivers everything however late, so what is late must be kept from
	// it: the kernel holds little that it has not sent, and the rest waits here,
	// where it can be dropped. To the feed that is a link with a short queue.
	maxUnsent    = 8 << 10
	maxTCPQueue  = 256 // datagrams: a keyframe of the top layer
	maxTCPWait   = 100 * time.Millisecond
	maxStrangers = 512 // connections that no session has claimed
	claimWithin  = 3 * time.Second
)

// tcpLink is a link on one ICE-TCP connection (RFC 6544), on which each datagram
// follows its length (RFC 4571).
type tcpLink struct {
	conn  net.Conn
	count *counters
	queue chan framed
	done  chan struct{}
	once  sync.Once
}

type framed struct {
	data    []byte
	expires units.Instant
}

func newTCPLink(conn net.Conn, count *counters) *tcpLink {
	l := &tcpLink{conn: conn, count: count, queue: make(chan framed, maxTCPQueue), done: make(chan struct{})}
	go l.writeAll()
	return l
}

func (e *Endpoint) acceptTCP() {
	var strangers atomic.Int32
	for {
		conn, err := e.tcp.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		} else if err != nil {
			time.Sleep(50 * time.Millisecond) // out of descriptors, most likely
			continue
		}
		if strangers.Load() >= maxStrangers {
			conn.Close()
			e.count.drop(Overflow, 1)
			continue
		}
		strangers.Add(1)
		r := e.serveTCP(conn)
		go func() {
			defer strangers.Add(-1)
			e.awaitClaim(r)
		}()
	}
}

// awaitClaim closes a connection on which no session's check comes soon.
func (e *Endpoint) awaitClaim(r route) {
	l := r.link.(*tcpLink)
	for waited := time.Duration(0); waited < claimWithin; waited += claimWithin / 10 {
		select {
		case <-l.done:
			return
		case <-time.After(claimWithin / 10):
		}
		var claimed bool
		if e.Do(context.Background(), func(units.Instant) { claimed = e.routes[r] != nil }) == nil && claimed {
			return
		}
	}
	l.close()
}

// dialTCP gives a dialled session a path over TCP. It runs off the loop.
func (e *Endpoint) dialTCP(p *peer, to netip.AddrPort) {
	conn, err := new(net.Dialer).DialContext(p.ctx, "tcp", to.String())
	if err != nil {
		return // UDP may yet answer
	}
	r := e.serveTCP(conn)
	queued := e.inbox.put(func(units.Instant) {
		if p.state == connecting && p.path == nil {
			e.check(e.pathOf(p, r))
		} else {
			r.link.close()
		}
	})
	if !queued {
		r.link.close()
	}
}

func (e *Endpoint) serveTCP(conn net.Conn) route {
	limitUnsent(conn)
	l := newTCPLink(conn, &e.count)
	r := route{l, addrPort(conn.RemoteAddr())}
	go func() {
		e.readTCP(conn, r)
		l.close()
		e.inbox.put(func(units.Instant) {
			// A browser opens a new connection for a broken one; a Go client dials anew.
			if path := e.routes[r]; path != nil && path.peer.path == path && path.peer.caller != nil {
				e.end(path.peer, session.Refusal{Reason: session.Ended, Detail: "the TCP connection broke"})
			}
		})
	}()
	return r
}

func (e *Endpoint) readTCP(conn net.Conn, from route) {
	reader, data := bufio.NewReader(conn), make([]byte, maxDatagram)
	for {
		if _, err := io.ReadFull(reader, data[:2]); err != nil {
			return
		}
		size := int(binary.BigEndian.Uint16(data))
		if size > len(data) {
			e.count.drop(Garbage, 1)
			return
		}
		if _, err := io.ReadFull(reader, data[:size]); err != nil {
			return
		}
		e.arrive(from, data[:size])
	}
}

func (l *tcpLink) write(trains []train, expires units.Instant) {
	now := Now()
	for _, t := range trains {
		for _, data := range t.datagrams {
			if now > expires {
				l.count.drop(Stale, 1)
				continue
			}
			select {
			case l.queue <- framed{slices.Concat([]byte{byte(len(data) >> 8), byte(len(data))}, data), now.Add(maxTCPWait)}:
			default:
				l.count.drop(Overflow, 1)
			}
		}
	}
}

func (l *tcpLink) writeAll() {
	defer l.conn.Close()
	for {
		var f framed
		select {
		case f = <-l.queue:
		case <-l.done:
			select {
			case f = <-l.queue: // a goodbye, perhaps
			default:
				return
			}
		}
		if Now() > f.expires {
			l.count.drop(Stale, 1)
		} else if _, err := l.conn.Write(f.data); err == nil {
			l.count.sent(1, len(f.data)-2)
		} else {
			return
		}
	}
}

func (l *tcpLink) close() {
	l.once.Do(func() {
		close(l.done)
		_ = l.conn.SetWriteDeadline(time.Now().Add(maxTCPWait)) // fails only if it is closed already
	})
}
