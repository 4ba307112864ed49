package udp

import (
	"errors"
	"net"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/transport/link"
)

// connLink is a link on any net.PacketConn, at a system call for each datagram
// and a goroutine to read.
type connLink struct {
	conn  net.PacketConn
	count *link.Counters
}

func newConnLink(conn net.PacketConn, buffer int, to Receiver, count *link.Counters) link.Link {
	if udp, ok := conn.(*net.UDPConn); ok {
		// macOS refuses a size over its limit, where Linux grants what it can.
		for buffer > 0 && errors.Join(udp.SetReadBuffer(buffer), udp.SetWriteBuffer(buffer)) != nil {
			buffer /= 2
		}
	}
	l := &connLink{conn, count}
	go func() {
		data := make([]byte, link.MaxDatagram)
		for {
			n, from, err := conn.ReadFrom(data)
			if errors.Is(err, net.ErrClosed) {
				return
			}
			if err == nil {
				to.Arrive(link.Route{Link: l, Addr: link.AddrPort(from)}, data[:n])
			}
		}
	}()
	return l
}

func (l *connLink) Write(trains []link.Train, expires units.Instant) {
	for _, t := range trains {
		to := net.UDPAddrFromAddrPort(t.To)
		for _, data := range t.Datagrams {
			if link.Now() > expires {
				l.count.Drop(link.Stale, 1)
			} else if _, err := l.conn.WriteTo(data, to); err != nil {
				l.count.Drop(link.Unsendable, 1)
			} else {
				l.count.Sent(1, len(data))
			}
		}
	}
}

func (l *connLink) Close() { l.conn.Close() }
