package tcp

import (
	"io"
	"iter"
	"net"
	"sync"

	"golang.org/x/sys/unix"
	"golang.org/x/time/rate"

	"github.com/steadycast/steadycast/internal/transport/link"
)

// The loop works on so many of a connection's bytes a second, which is three times a viewer's
// feedback, with each read counted as readPrice more. A goroutine sees to any beyond that.
const loopRate, loopBurst, readPrice = 8 << 10, 1 << 10, 32

// polled is a connection that Go's own poller has let go of. TLS and the WebSocket library expect a read to
// wait, so their reader is a coroutine: it yields where it would wait, and the loop resumes it.
// Before anything slow it leaves the loop, and a goroutine resumes it until it has caught up.
type polled struct {
	net.Conn // as it was. That is closed, and only knows the addresses.
	poller   *Poller
	fd       int32

	inUse   sync.RWMutex // keeps fd from being used once its number may be another's
	closed  bool
	closing sync.Once

	mu               sync.Mutex // is held by whoever has resumed the reader
	resume           func() (leaves, goesOn bool)
	yield            func(leaves bool) bool
	readable, onLoop bool
	loopsShare       *rate.Limiter
}

// newPolled returns a second descriptor for conn's socket, or nil.
func newPolled(conn net.Conn, p *Poller) (c *polled) {
	withSocket(conn, func(old int) {
		if fd, err := unix.FcntlInt(uintptr(old), unix.F_DUPFD_CLOEXEC, 0); err == nil {
			c = &polled{Conn: conn, poller: p, fd: int32(fd), loopsShare: rate.NewLimiter(loopRate, loopBurst)}
		}
	})
	return c
}

// serve runs read, which reads until the connection ends, and begins with what was buffered before.
func (c *polled) serve(read func()) {
	c.mu.Lock()
	c.resume, _ = iter.Pull(func(yield func(bool) bool) { // Close sees to it that this returns
		c.yield = yield
		read()
		c.poller.watch(c, unix.EPOLL_CTL_DEL)
	})
	c.mu.Unlock()
	go c.readAside()
}

func (c *polled) readOnLoop() {
	if !c.mu.TryLock() { // it is being closed
		return
	}
	defer c.mu.Unlock()
	if c.resume == nil { // the event was for an earlier connection of that number
		return
	}
	c.readable, c.onLoop = true, true
	if leaves, _ := c.resume(); leaves {
		c.poller.watch(c, unix.EPOLL_CTL_DEL)
		go c.readAside()
	}
}

func (c *polled) readAside() {
	c.mu.Lock()
	goesOn := c.resume != nil
	if c.readable, c.onLoop = true, false; goesOn {
		_, goesOn = c.resume()
	}
	if c.mu.Unlock(); goesOn {
		c.poller.watch(c, unix.EPOLL_CTL_ADD)
	}
}

// leaveLoop returns off the loop. Only the reader may call it.
func (c *polled) leaveLoop() {
	for c.onLoop {
		c.yield(true)
	}
}

func (c *polled) Read(b []byte) (n int, err error) {
	for {
		for !c.readable {
			c.yield(false)
		}
		err = net.ErrClosed
		c.withSocket(func(fd int) { n, err = transfer(unix.SYS_RECVFROM, fd, b, 0) })
		switch {
		case err == unix.EAGAIN || err == unix.EINTR:
			c.readable = false
		case err != nil:
			return 0, err
		case n == 0 && len(b) > 0:
			return 0, io.EOF
		default:
			if c.readable = n == len(b); !c.loopsShare.AllowN(link.TimeOf(link.Now()), n+readPrice) {
				c.leaveLoop()
			}
			return n, nil
		}
	}
}

func (c *polled) Close() error {
	c.closing.Do(func() {
		c.poller.forget(c)
		c.inUse.Lock()
		defer c.inUse.Unlock()
		c.closed = true
		unix.Close(int(c.fd))
		go c.readAside() // to its end
	})
	return nil
}

// withSocket calls f, unless c is closed.
func (c *polled) withSocket(f func(fd int)) {
	c.inUse.RLock()
	defer c.inUse.RUnlock()
	if !c.closed {
		f(int(c.fd))
	}
}

// SetLinger is net.TCPConn's.
func (c *polled) SetLinger(seconds int) (err error) {
	var linger unix.Linger
	if seconds >= 0 {
		linger = unix.Linger{Onoff: 1, Linger: int32(seconds)}
	}
	c.withSocket(func(fd int) { err = unix.SetsockoptLinger(fd, unix.SOL_SOCKET, unix.SO_LINGER, &linger) })
	return err
}
