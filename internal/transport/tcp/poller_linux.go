package tcp

import (
	"os"
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Poller is an epoll set of the WebSockets that a loop reads itself. To wake a
// thread for each report cost several times as much as to read it.
type Poller struct {
	events [64]unix.EpollEvent // the loop's

	mu    sync.Mutex
	epoll int // -1 once closed
	conns map[int32]*polled
}

// NewPoller returns one with no connections. It gives watch a descriptor that is readable whenever one of them is.
func NewPoller(watch func(fd int) error) (*Poller, error) {
	epoll, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("epoll_create1", err)
	}
	return &Poller{epoll: epoll, conns: map[int32]*polled{}}, watch(epoll)
}

// Adopt takes a link that is new, and will be claimed before it is served. If its
// writes may wait, or the process is out of descriptors, it gets a goroutine as usual.
func (p *Poller) Adopt(l *Link) {
	if p == nil || l.queue != nil {
		return
	}
	c := newPolled(l.conn, p)
	if c == nil {
		return
	}
	p.mu.Lock()
	p.conns[c.fd] = c
	p.mu.Unlock()

	l.expiry.mu.Lock()
	defer l.expiry.mu.Unlock()
	if l.writer.polled.Store(c); l.conn.Close() != nil { // somebody has just closed it
		c.Close()
	}
	l.conn, l.expiry.conn = c, c
}

// watch adds a connection to the set, or takes it out. One that cannot be added is closed, since it would never be read.
func (p *Poller) watch(c *polled, operation int) {
	var err error
	p.mu.Lock()
	c.withSocket(func(fd int) {
		err = unix.EpollCtl(p.epoll, operation, fd, &unix.EpollEvent{Events: unix.EPOLLIN, Fd: c.fd})
	})
	p.mu.Unlock()
	if err != nil && operation == unix.EPOLL_CTL_ADD {
		c.Close()
	}
}

func (p *Poller) forget(c *polled) {
	p.watch(c, unix.EPOLL_CTL_DEL)
	p.mu.Lock()
	defer p.mu.Unlock()
	delete(p.conns, c.fd)
}

// Drain reads, once, each connection that has something. It belongs to the loop.
func (p *Poller) Drain() {
	if p == nil {
		return
	}
	p.mu.Lock()
	left := len(p.conns)
	p.mu.Unlock()
	for ready := len(p.events); left > 0 && ready == len(p.events); left -= ready {
		n, _, _ := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(p.epoll), uintptr(unsafe.Pointer(&p.events)), uintptr(len(p.events)), 0, 0, 0)
		ready = max(int(n), 0)
		for _, event := range p.events[:ready] {
			p.mu.Lock()
			c := p.conns[event.Fd]
			if p.mu.Unlock(); c != nil {
				c.readOnLoop()
			}
		}
	}
}

// Close leaves the connections open.
func (p *Poller) Close() {
	if p != nil {
		p.mu.Lock()
		defer p.mu.Unlock()
		unix.Close(p.epoll)
		p.epoll = -1
	}
}
