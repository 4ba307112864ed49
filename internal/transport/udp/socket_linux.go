package udp

import (
	"encoding/binary"
	"errors"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/steadycast/steadycast/internal/transport/link"
)

// socket is a link on a UDP socket that has been taken from Go's poller, and is
// read and written many datagrams to a system call.
type socket struct {
	poller   *Poller
	ipv6     bool
	offload  atomic.Bool  // the kernel can split a train (UDP_SEGMENT)
	vectors  *readVectors // nil to borrow them
	sifting  bool         // so the kernel's drops are mostly the sieve's
	overflow uint32       // the kernel's count of drops, as last seen
	first    *socket      // set if this is Another of that, which reads too seldom to keep that count, or to know whether the wall clock was set
	stamps   stamps
	locals   lastLocal

	mu sync.RWMutex // keeps a worker from writing to a number that has been reused
	fd int          // -1 once closed
}

// newSocket takes conn's socket, and closes conn.
func newSocket(p *Poller, conn *net.UDPConn, buffer int) (*socket, error) {
	defer conn.Close()
	raw, err := conn.SyscallConn()
	if err != nil {
		return nil, err
	}
	s, wall := &socket{poller: p}, time.Now()
	s.stamps.emptied(wall.UnixNano(), link.InstantOf(wall))
	var dupErr error
	err = raw.Control(func(fd uintptr) { s.fd, dupErr = unix.FcntlInt(fd, unix.F_DUPFD_CLOEXEC, 0) })
	if err = errors.Join(err, dupErr); err != nil {
		return nil, err
	}
	family, _ := unix.GetsockoptInt(s.fd, unix.SOL_SOCKET, unix.SO_DOMAIN)
	s.ipv6 = family == unix.AF_INET6
	_, err = unix.GetsockoptInt(s.fd, unix.SOL_UDP, unix.UDP_SEGMENT)
	s.offload.Store(err == nil)

	// The socket works without any of these, only less well.
	set := func(option, value int) bool { return unix.SetsockoptInt(s.fd, unix.SOL_SOCKET, option, value) == nil }
	_ = set(unix.SO_RCVBUFFORCE, buffer) || set(unix.SO_RCVBUF, buffer)
	_ = set(unix.SO_SNDBUFFORCE, buffer) || set(unix.SO_SNDBUF, buffer)
	set(unix.SO_TIMESTAMPNS, 1)
	set(unix.SO_RXQ_OVFL, 1)
	if buffer == PortBuffer {
		s.coalesce()
	}
	if buffer == PortBuffer && link.AddrPort(conn.LocalAddr()).Addr().IsUnspecified() {
		if err := s.askForLocals(); err != nil {
			unix.Close(s.fd)
			return nil, err
		}
	}
	return s, nil
}

// Close must be called on the loop.
func (s *socket) Close() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.fd >= 0 {
		s.poller.forget(s.fd)
		unix.Close(s.fd)
		s.fd = -1
	}
}

// mmsghdr is one message of sendmmsg(2) or recvmmsg(2).
type mmsghdr struct {
	unix.Msghdr
	size uint32
}

// mmsg makes one of those calls, which must not block, and returns how many
// messages it moved.
func (s *socket) mmsg(call uintptr, messages []mmsghdr) (int, unix.Errno) {
	for {
		n, _, errno := unix.RawSyscall6(call, uintptr(s.fd), uintptr(unsafe.Pointer(&messages[0])), uintptr(len(messages)), unix.MSG_DONTWAIT, 0, 0)
		if errno == 0 {
			return int(n), 0
		} else if errno != unix.EINTR {
			return 0, errno
		}
	}
}

// sockaddr holds a sockaddr_in or a sockaddr_in6.
type sockaddr [unix.SizeofSockaddrInet6]byte

// set returns the length of the address that it stored.
func (a *sockaddr) set(to netip.AddrPort, ipv6 bool) uint32 {
	*a = sockaddr{}
	binary.BigEndian.PutUint16(a[2:], to.Port())
	if !ipv6 && to.Addr().Is4() {
		binary.NativeEndian.PutUint16(a[:], unix.AF_INET)
		*(*[4]byte)(a[4:]) = to.Addr().As4()
		return unix.SizeofSockaddrInet4
	}
	binary.NativeEndian.PutUint16(a[:], unix.AF_INET6)
	*(*[16]byte)(a[8:]) = to.Addr().As16()
	return unix.SizeofSockaddrInet6
}

func (a *sockaddr) get() netip.AddrPort {
	port := binary.BigEndian.Uint16(a[2:])
	if binary.NativeEndian.Uint16(a[:]) == unix.AF_INET {
		return netip.AddrPortFrom(netip.AddrFrom4([4]byte(a[4:])), port)
	}
	return netip.AddrPortFrom(netip.AddrFrom16([16]byte(a[8:])).Unmap(), port)
}
