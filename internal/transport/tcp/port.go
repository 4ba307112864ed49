package tcp

import (
	"errors"
	"net"
	"net/netip"
	"time"

	"github.com/steadycast/steadycast/internal/transport/link"
)

// Port accepts ICE-TCP. It owns the listening socket, and the connections that no session has claimed yet.
type Port struct {
	listener  net.Listener
	strangers *strangers
	to        Receiver
	count     *link.Counters
}

// Listen opens a port. Serve or Close must follow.
func Listen(addr string, to Receiver, count *link.Counters) (*Port, error) {
	listener, err := net.Listen("tcp", addr)
	if err != nil {
		return nil, err
	}
	return &Port{listener, newStrangers(), to, count}, nil
}

// Serve accepts connections until Close.
func (p *Port) Serve() {
	for {
		conn, err := p.listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		} else if err != nil {
			time.Sleep(50 * time.Millisecond) // out of descriptors, most likely
			continue
		}
		p.receiveStranger(NewICE(conn, p.count))
	}
}

// receiveStranger serves an accepted connection, and closes it unless a session claims it soon.
func (p *Port) receiveStranger(l *Link) {
	l.strangers = p.strangers
	if evicted, full := p.strangers.add(l, l.Remote().Addr()); full {
		evicted.Reset()
		p.count.Drop(link.Overflow, 1)
	}
	l.unclaimed = time.AfterFunc(claimWithin, func() {
		if p.strangers.remove(l) {
			l.Reset()
		}
	})
	l.Serve(p.to)
}

// Expect spares connections from addr, for so long, from competing with those that anybody can open.
func (p *Port) Expect(addr netip.Addr, within time.Duration) { p.strangers.expect(addr, within) }

// Close takes no more connections, and leaves those that there are.
func (p *Port) Close() { p.listener.Close() }
