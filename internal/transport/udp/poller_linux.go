package udp

import (
	"net"
	"os"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/transport/link"
)

// Poller is an epoll set of the endpoint's UDP sockets, which the loop sleeps
// on and then reads itself.
type Poller struct {
	sleeper
	to      Receiver
	count   *link.Counters
	epoll   int
	sockets map[int32]*socket
	shared  link.Link
	events  [64]unix.EpollEvent
	ready   int  // of events
	rested  bool // since the last Wait
}

// NewPoller returns one with no sockets. If crowded, it keeps its thread while it sleeps.
func NewPoller(crowded bool, to Receiver, count *link.Counters) (*Poller, error) {
	epoll, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("epoll_create1", err)
	}
	p := &Poller{to: to, count: count, epoll: epoll, sockets: map[int32]*socket{}}
	if crowded {
		p.sleeper, err = newThreadSleeper(epoll)
	} else {
		p.sleeper, err = newGoroutineSleeper(epoll, p.poll)
	}
	return p, err
}

// poll reports whether any socket has something to read.
func (p *Poller) poll() bool {
	for {
		n, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(p.epoll), uintptr(unsafe.Pointer(&p.events)), uintptr(len(p.events)), 0, 0, 0)
		if errno != unix.EINTR {
			p.ready = int(n)
			return p.ready > 0
		}
	}
}

// Adopt makes a link of conn, whose datagrams then reach the loop.
func (p *Poller) Adopt(conn net.PacketConn, buffer int) (link.Link, error) {
	udp, ok := conn.(*net.UDPConn)
	if !ok {
		return newConnLink(conn, buffer, p.to, p.count), nil
	}
	s, err := newSocket(p, udp, buffer)
	if err != nil {
		return nil, err
	}
	if err := p.WakeFor(s.fd); err != nil {
		s.Close()
		return nil, err
	}
	p.sockets[int32(s.fd)] = s
	return s, nil
}

// Share says that a socket is read as a Shared from now on. Wait still returns for it.
func (p *Poller) Share(socket link.Link) { p.shared = socket }

// WakeFor has Wait also return while fd is readable.
func (p *Poller) WakeFor(fd int) error {
	return os.NewSyscallError("epoll_ctl", unix.EpollCtl(p.epoll, unix.EPOLL_CTL_ADD, fd, &unix.EpollEvent{Events: unix.EPOLLIN, Fd: int32(fd)}))
}

// forget stops watching a socket that is about to be closed.
func (p *Poller) forget(fd int) {
	_ = unix.EpollCtl(p.epoll, unix.EPOLL_CTL_DEL, fd, nil) // fails only if it was never added
	delete(p.sockets, int32(fd))
}

// Wait returns at until, or sooner if there is something to do.
func (p *Poller) Wait(until units.Instant) error {
	if p.rested && p.poll() { // something has nearly always come meanwhile
		p.rested = false
		return nil
	}
	p.ready, p.rested = 0, false
	return p.sleep(until)
}

// Rest returns at until, whatever there is to do, or sooner on a signal. Unlike
// time.Sleep, it wakes no other thread, and is not rounded up to a millisecond.
func (p *Poller) Rest(until units.Instant) {
	p.rested = true
	left := unix.NsecToTimespec(int64(until.Sub(link.Now())))
	if left.Nano() <= 0 {
		return
	}
	defer resting.Add(-1)
	if mayKeepProcessor() {
		unix.RawSyscall(unix.SYS_NANOSLEEP, uintptr(unsafe.Pointer(&left)), 0, 0)
	} else {
		_ = unix.Nanosleep(&left, nil)
	}
}

var resting atomic.Int32 // loops in this process

// mayKeepProcessor counts a loop as resting, and reports whether it has one of Go's processors of its own.
// Such a loop does not tell the scheduler of a short blocking call, which that would wake dozens of times to look after.
func mayKeepProcessor() bool { return resting.Add(1) <= max(reserved.Load(), int32(Cores()/4)) }

// Drain hands the loop every datagram that arrived before began.
func (p *Poller) Drain(began units.Instant) {
	if p.ready == 0 {
		p.poll()
	}
	for rounds := len(p.sockets)/len(p.events) + 1; ; p.poll() {
		for _, event := range p.events[:max(p.ready, 0)] {
			if s := p.sockets[event.Fd]; s != nil && s != p.shared {
				s.DrainTo(began, p.to)
			}
		}
		if rounds--; rounds == 0 || p.ready < len(p.events) {
			return
		}
	}
}
