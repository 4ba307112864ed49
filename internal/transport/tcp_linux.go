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
//
// TCP_USER_TIMEOUT counts from the first retransmission timeout. By then the lease
// may have lost a round trip to the last acknowledgement, an RTO to the tail loss
// probe, and another to that timeout. It is at least one RTO, which lets the
// retransmission be answered, and is too short for a second.
func limitRetransmission(conn net.Conn, lease time.Duration) {
	withSocket(conn, func(fd int) {
		if info, err := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			rtt, rto := time.Duration(info.Rtt)*time.Microsecond, time.Duration(info.Rto)*time.Microsecond
			_ = unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(max(lease-rtt-2*rto, rto).Milliseconds()))
		}
	})
}
