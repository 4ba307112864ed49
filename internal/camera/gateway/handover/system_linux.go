package handover

import (
	"net"
	"os"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// Possible says whether this system can hand ports over.
const Possible = true

// mostSockets is more than a gateway has.
const mostSockets = 16

func sinceBoot() time.Duration {
	var now unix.Timespec
	unix.ClockGettime(unix.CLOCK_MONOTONIC, &now)
	return time.Duration(now.Nano())
}

// isOwnUser is all the access control, since an abstract address has no permissions.
func isOwnUser(conn *net.UnixConn) (is bool) {
	control(conn, func(fd uintptr) {
		peer, err := unix.GetsockoptUcred(int(fd), unix.SOL_SOCKET, unix.SO_PEERCRED)
		is = err == nil && int(peer.Uid) == os.Geteuid()
	})
	return is
}

// control does nothing with a socket that is closed.
func control(socket syscall.Conn, f func(fd uintptr)) {
	if raw, err := socket.SyscallConn(); err == nil {
		raw.Control(f)
	}
}

// sendSockets attaches those that are open to one byte, and returns their names in order.
func sendSockets(conn *net.UnixConn, first byte, sockets map[string]syscall.Conn) (names []string, err error) {
	var copies []int
	for name, socket := range sockets {
		control(socket, func(fd uintptr) {
			if copied, err := unix.FcntlInt(fd, unix.F_DUPFD_CLOEXEC, 0); err == nil {
				names, copies = append(names, name), append(copies, copied)
			}
		})
	}
	_, _, err = conn.WriteMsgUnix([]byte{first}, unix.UnixRights(copies...), nil)
	for _, fd := range copies {
		unix.Close(fd)
	}
	return names, err
}

func receiveSockets(conn *net.UnixConn) (first byte, sockets []*os.File, err error) {
	data, attached := make([]byte, 1), make([]byte, unix.CmsgSpace(4*mostSockets))
	_, n, _, _, err := conn.ReadMsgUnix(data, attached)
	if err != nil {
		return 0, nil, err
	}
	messages, err := unix.ParseSocketControlMessage(attached[:n])
	for _, m := range messages {
		fds, _ := unix.ParseUnixRights(&m) // the greeting shows if any is missing
		for _, fd := range fds {
			sockets = append(sockets, os.NewFile(uintptr(fd), "port"))
		}
	}
	return data[0], sockets, err
}
