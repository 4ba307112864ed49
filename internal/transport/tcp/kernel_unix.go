//go:build linux || darwin

package tcp

import (
	"net"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/steadycast/steadycast/internal/protocol/session"
)

// SeesIntoTCP says that this kernel tells what it holds of a connection, so that late video can be taken back.
const SeesIntoTCP = true

// limitUnsent bounds what the kernel holds back, but not what it has in flight,
// so the connection stays as fast as its path.
func limitUnsent(conn net.Conn) {
	withSocket(conn, func(fd int) {
		_ = unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, int(session.MaxUnsent)) // the viewer's gate is the backstop
	})
}

// withSocket calls f, unless conn is closed.
func withSocket(conn net.Conn, f func(fd int)) {
	if own, ok := conn.(interface{ withSocket(func(fd int)) }); ok {
		own.withSocket(f)
	} else if socket, ok := conn.(syscall.Conn); ok {
		if raw, err := socket.SyscallConn(); err == nil {
			_ = raw.Control(func(fd uintptr) { f(int(fd)) })
		}
	}
}
