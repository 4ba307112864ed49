//go:build linux || darwin

package transport

import (
	"net"

	"golang.org/x/sys/unix"
)

// limitUnsent bounds what the kernel holds back, but not what it has in flight,
// so the connection stays as fast as its path.
func limitUnsent(conn net.Conn) {
	if raw, err := conn.(*net.TCPConn).SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) {
			_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, maxUnsent) // the viewer's gate is the backstop
		})
	}
}
