package tap

import (
	"cmp"
	"context"
	"net"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// Any user can bind a port on which librist listens, since that sets SO_REUSEADDR. But Linux asks that of every socket
// on a port. So the tap keeps one of its own there, and turns the option off once ffmpeg has come.

// lendPort lets ffmpeg bind a socket's port. The socket is connected to itself, and so takes none of the datagrams.
func lendPort(socket *net.UDPConn) error {
	own := socket.LocalAddr().(*net.UDPAddr)
	return withDescriptor(socket, func(fd int) error {
		return cmp.Or(unix.Connect(fd, &unix.SockaddrInet4{Port: own.Port, Addr: [4]byte(own.IP.To4())}), unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_REUSEADDR, 1))
	})
}

// awaitBorrower reports true once only our own user's sockets have a port that was lent, and no more can.
func awaitBorrower(life context.Context, socket *net.UDPConn) bool {
	port := socket.LocalAddr().(*net.UDPAddr).Port
	shut := func(fd int) error { return unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_REUSEADDR, 0) }
	for ; life.Err() == nil; time.Sleep(20 * time.Millisecond) {
		own, _, err := socketsOn(os.Geteuid(), port)
		if err != nil || own > 1 && withDescriptor(socket, shut) == nil && heldOnlyBy(os.Geteuid(), port) {
			return true
		}
	}
	return false
}

func withDescriptor(socket *net.UDPConn, f func(fd int) error) error {
	raw, err := socket.SyscallConn()
	if err != nil {
		return err
	}
	closed := raw.Control(func(fd uintptr) { err = f(int(fd)) })
	return cmp.Or(closed, err)
}
