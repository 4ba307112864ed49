//go:build !linux && !darwin

package tcp

import (
	"net"
	"time"

	"github.com/steadycast/steadycast/internal/protocol/session"
)

// SeesIntoTCP is false here: video could wait in the kernel unseen, and leave however late.
const SeesIntoTCP = false

// limitUnsent can only bound the whole of the kernel's buffer here, with what is in flight.
func limitUnsent(conn net.Conn) {
	if tcp, ok := conn.(*net.TCPConn); ok {
		_ = tcp.SetWriteBuffer(int(session.MaxUnsent))
	}
}

// unacknowledged cannot ask the kernel here, so it answers the most that it could hold.
func unacknowledged(net.Conn) int64 { return int64(session.MaxUnsent) }

func unsent(net.Conn) int64 { return 0 }

// mostUnsent is no bound here: to assume the most would end every connection.
func mostUnsent(net.Conn) int64 { return 0 }

func limitRetransmission(net.Conn, time.Duration) {}

func backlog(net.Conn, int) time.Duration { return 0 }

func useReno(net.Conn) {}

func describe(net.Conn) session.Connection { return session.Connection{} }

func ready(net.Conn, int) bool { return true }
