package transport

import (
	"errors"
	"net"
	"os"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/steadycast/steadycast/internal/units"
)

// poller is what the loop sleeps in: an epoll set of the endpoint's UDP
// sockets, which the loop then reads itself. Go's own poller watches the set,
// so a sleeping loop holds no thread and a process can have thousands.
type poller struct {
	epoll   int
	file    *os.File // of epoll
	raw     syscall.RawConn
	woken   atomic.Bool
	sockets map[int32]*socket
	events  [32]unix.EpollEvent
	ready   int // of events
	poll    func(uintptr) bool
}

func newPoller() (*poller, error) {
	epoll, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("epoll_create1", err)
	}
	err = unix.SetNonblock(epoll, true) // which is how NewFile knows to watch it
	p := &poller{epoll: epoll, file: os.NewFile(uintptr(epoll), "epoll"), sockets: map[int32]*socket{}}
	if err == nil {
		p.raw, err = p.file.SyscallConn()
	}
	if err != nil {
		p.close()
		return nil, err
	}
	p.poll = func(uintptr) bool {
		for err = unix.EINTR; err == unix.EINTR; {
			p.ready, err = unix.EpollWait(epoll, p.events[:], 0)
		}
		return p.ready != 0
	}
	return p, nil
}

// adopt makes a link of conn, whose datagrams then reach the loop.
func (e *Endpoint) adopt(conn net.PacketConn, buffer int) (link, error) {
	udp, ok := conn.(*net.UDPConn)
	if !ok {
		return e.newConnLink(conn, buffer), nil
	}
	s, err := newSocket(e, udp, buffer)
	if err != nil {
		return nil, err
	}
	if err := unix.EpollCtl(e.poller.epoll, unix.EPOLL_CTL_ADD, s.fd, &unix.EpollEvent{Events: unix.EPOLLIN, Fd: int32(s.fd)}); err != nil {
		s.close()
		return nil, os.NewSyscallError("epoll_ctl", err)
	}
	e.poller.sockets[int32(s.fd)] = s
	return s, nil
}

// forget stops watching a socket that is about to be closed.
func (p *poller) forget(fd int) {
	_ = unix.EpollCtl(p.epoll, unix.EPOLL_CTL_DEL, fd, nil) // fails only if it was never added
	delete(p.sockets, int32(fd))
}

// wait returns at until, or sooner if there is something to do.
func (p *poller) wait(until units.Instant) error {
	p.ready = 0
	if until > Now() {
		deadline := time.Time{}
		if until != units.Never {
			deadline = TimeOf(until)
		}
		if err := p.file.SetReadDeadline(deadline); err != nil {
			return err
		}
		// A wake before this point is seen here; a later one moves the deadline.
		if !p.woken.Load() {
			if err := p.raw.Read(p.poll); err != nil && !errors.Is(err, os.ErrDeadlineExceeded) {
				return err
			}
		}
	}
	p.woken.Store(false)
	return nil
}

func (p *poller) wake() {
	p.woken.Store(true)
	_ = p.file.SetReadDeadline(origin) // fails only once the loop has ended
}

// drain hands the loop every datagram that arrived before began.
func (p *poller) drain(began units.Instant) {
	if p.ready == 0 {
		p.poll(0)
	}
	for rounds := len(p.sockets)/len(p.events) + 1; ; p.poll(0) {
		for _, event := range p.events[:max(p.ready, 0)] {
			if s := p.sockets[event.Fd]; s != nil {
				s.drain(began)
			}
		}
		if rounds--; rounds == 0 || p.ready < len(p.events) {
			return
		}
	}
}

func (p *poller) close() { p.file.Close() }
