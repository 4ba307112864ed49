package tcp

import (
	"net"
	"time"

	"golang.org/x/sys/unix"

	"github.com/steadycast/steadycast/internal/protocol/session"
)

// unacknowledged returns how many written bytes the kernel still holds, sent or not.
func unacknowledged(conn net.Conn) (bytes int64) {
	withSocket(conn, func(fd int) {
		n, _ := unix.GetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_NWRITE)
		bytes = int64(n)
	})
	return bytes
}

// unsent would return how many of those it has yet to send once, but macOS does not say.
func unsent(net.Conn) int64 { return 0 }

// mostUnsent is what that may be. A viewer counts its whole round trip toward a frame's age,
// so one that is not acknowledged when it is due would hardly have been shown.
func mostUnsent(conn net.Conn) int64 { return unacknowledged(conn) }

// limitRetransmission has the kernel drop a connection on which it has retransmitted
// for a second. That outlasts a lease, but is the least that macOS can be told.
func limitRetransmission(conn net.Conn, _ time.Duration) {
	withSocket(conn, func(fd int) { _ = unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_RXT_CONNDROPTIME, 1) })
}

// backlog is not known either, so a feed goes by its reports alone, as it does behind a proxy.
func backlog(net.Conn, int) time.Duration { return 0 }

// useReno does nothing: macOS has no congestion control that paces.
func useReno(net.Conn) {}

func describe(net.Conn) session.Connection { return session.Connection{} }

func ready(net.Conn, int) bool { return true }
