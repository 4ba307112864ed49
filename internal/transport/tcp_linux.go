package transport

import (
	"net"
	"time"

	"golang.org/x/sys/unix"
)

// unacknowledged returns how many written bytes the kernel still holds, sent or not.
func unacknowledged(conn net.Conn) int64 { return queued(conn, unix.SIOCOUTQ) }

// unsent returns how many of those it has yet to send once.
func unsent(conn net.Conn) int64 { return queued(conn, unix.SIOCOUTQNSD) }

func queued(conn net.Conn, request uint) (bytes int64) {
	withSocket(conn, func(fd int) {
		n, _ := unix.IoctlGetInt(fd, request) // fails only for a listener
		bytes = int64(n)
	})
	return bytes
}

// limitRetransmission has the kernel drop the connection when the far end has
// acknowledged nothing for about a lease.
func limitRetransmission(conn net.Conn, lease time.Duration) {
	withSocket(conn, func(fd int) {
		if info, err := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			rtt, rto := time.Duration(info.Rtt)*time.Microsecond, time.Duration(info.Rto)*time.Microsecond
			_ = unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(UserTimeout(lease, rtt, rto).Milliseconds()))
		}
	})
}
