package udp

import (
	"net/netip"
	"os"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/steadycast/steadycast/internal/transport/link"
)

// A port that is bound to no one address is told where each datagram was sent, and says where each is to leave from:
// IP_PKTINFO in ip(7), and IPV6_PKTINFO in RFC 3542 §6. On a socket for both families, the second serves IPv4 too.

// askForLocals has the kernel tell that of each message.
func (s *socket) askForLocals() error {
	level, option := unix.SOL_IP, unix.IP_PKTINFO
	if s.ipv6 {
		level, option = unix.SOL_IPV6, unix.IPV6_RECVPKTINFO
	}
	return os.NewSyscallError("setsockopt", unix.SetsockoptInt(s.fd, level, option, 1))
}

// lastLocal saves looking up the Local of a message that came to the same address as the one before.
type lastLocal struct {
	addr  netip.Addr
	scope uint32
	local link.Local
}

func (l *lastLocal) of4(info *unix.Inet4Pktinfo) link.Local {
	return l.of(netip.AddrFrom4(info.Spec_dst), 0)
}

func (l *lastLocal) of6(info *unix.Inet6Pktinfo) link.Local {
	addr := netip.AddrFrom16(info.Addr).Unmap()
	if addr.Is6() && addr.IsLinkLocalUnicast() {
		return l.of(addr, info.Ifindex)
	}
	return l.of(addr, 0) // the routes choose the way out, which need not be the way in
}

func (l *lastLocal) of(addr netip.Addr, scope uint32) link.Local {
	if addr != l.addr || scope != l.scope {
		*l = lastLocal{addr, scope, link.LocalAt(addr, scope)}
	}
	return l.local
}

// leaveFrom adds the control message that sets a message's source address.
func (c *controls) leaveFrom(local link.Local) {
	addr, scope := local.Address()
	if addr.Is4() {
		*(*unix.Inet4Pktinfo)(c.add(unix.SOL_IP, unix.IP_PKTINFO, unix.SizeofInet4Pktinfo)) = unix.Inet4Pktinfo{Spec_dst: addr.As4()}
		return
	}
	*(*unix.Inet6Pktinfo)(c.add(unix.SOL_IPV6, unix.IPV6_PKTINFO, unix.SizeofInet6Pktinfo)) = unix.Inet6Pktinfo{Addr: addr.As16(), Ifindex: scope}
}

// controls is the control messages of one message that is to be sent.
type controls struct {
	room [8]uint64 // aligned for a cmsghdr, and enough for a segment's size and a source address
	size int
}

// add appends a header, and returns where its data goes.
func (c *controls) add(level, kind int32, size int) unsafe.Pointer {
	header := (*unix.Cmsghdr)(unsafe.Add(unsafe.Pointer(&c.room), c.size))
	header.Level, header.Type = level, kind
	header.SetLen(unix.CmsgLen(size))
	c.size += unix.CmsgSpace(size)
	return unsafe.Add(unsafe.Pointer(header), unix.CmsgLen(0))
}
