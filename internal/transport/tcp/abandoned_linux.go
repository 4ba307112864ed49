package tcp

import (
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

// Abandoned reports whether the far end is known to have closed or reset a connection, whatever is still unread.
func Abandoned(conn net.Conn) (abandoned bool) {
	socket, ok := beneathTLS(conn).Conn.(syscall.Conn)
	if !ok {
		return false
	}
	raw, err := socket.SyscallConn()
	if err != nil {
		return false
	}
	raw.Control(func(fd uintptr) {
		ready, _ := unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLRDHUP}}, 0)
		abandoned = ready > 0
	})
	return abandoned
}
