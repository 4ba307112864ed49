package tap

import (
	"net"
	"time"

	"golang.org/x/sys/unix"
)

// handshakeTime returns the kernel's figure for the round trip of a call that we have answered, or zero if it has none.
func handshakeTime(conn *net.TCPConn) (took time.Duration) {
	if socket, err := conn.SyscallConn(); err == nil {
		socket.Control(func(fd uintptr) {
			if info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
				took = time.Duration(info.Rtt) * time.Microsecond
			}
		})
	}
	return took
}
