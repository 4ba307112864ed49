package transport

import (
	"errors"
	"net"
	"net/netip"

	"github.com/steadycast/steadycast/internal/base/units"
)

// What the kernel is asked to buffer each way. The port's rides out a stall of
// some hundreds of milliseconds at full load; a session's holds a keyframe of
// every layer.
const (
	portBuffer    = 16 << 20
	sessionBuffer = 1 << 20
)

// link is a socket, as the loop and the workers see it. What it reads, it hands
// to the endpoint by itself. Any goroutine may call it.
type link interface {
	// write never waits for the network, starts no system call after expires,
	// and counts what it sends and what it drops.
	write(trains []train, expires units.Instant)
	close()
}

// train is datagrams to one address, all of one size but that the last may be
// shorter: what UDP segmentation offload can send as one.
type train struct {
	to        netip.AddrPort
	datagrams [][]byte
}

// connLink is a link on any net.PacketConn, at a system call for each datagram
// and a goroutine to read.
type connLink struct {
	conn  net.PacketConn
	count *counters
}

func (e *Endpoint) newConnLink(conn net.PacketConn, buffer int) link {
	if udp, ok := conn.(*net.UDPConn); ok {
		// macOS refuses a size over its limit, where Linux grants what it can.
		for buffer > 0 && errors.Join(udp.SetReadBuffer(buffer), udp.SetWriteBuffer(buffer)) != nil {
			buffer /= 2
		}
	}
	l := &connLink{conn, &e.count}
	go func() {
		data := make([]byte, maxDatagram)
		for {
			n, from, err := conn.ReadFrom(data)
			if errors.Is(err, net.ErrClosed) {
				return
			}
			if err == nil {
				e.arrive(route{l, addrPort(from)}, data[:n])
			}
		}
	}()
	return l
}

// arrive takes a datagram that was read off the loop.
func (e *Endpoint) arrive(from route, data []byte) {
	e.count.received(1, len(data))
	if !e.inbox.deliver(from, data) {
		e.count.drop(Overflow, 1)
	}
}

func (l *connLink) write(trains []train, expires units.Instant) {
	for _, t := range trains {
		to := net.UDPAddrFromAddrPort(t.to)
		for _, data := range t.datagrams {
			if Now() > expires {
				l.count.drop(Stale, 1)
			} else if _, err := l.conn.WriteTo(data, to); err != nil {
				l.count.drop(Unsendable, 1)
			} else {
				l.count.sent(1, len(data))
			}
		}
	}
}

func (l *connLink) close() { l.conn.Close() }

// addrPort returns a UDP or TCP address in the one form that routes use.
func addrPort(addr net.Addr) netip.AddrPort {
	a, ok := addr.(interface{ AddrPort() netip.AddrPort })
	if !ok {
		return netip.AddrPort{}
	}
	return netip.AddrPortFrom(a.AddrPort().Addr().Unmap(), a.AddrPort().Port())
}
