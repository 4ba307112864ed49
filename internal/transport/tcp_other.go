//go:build !linux && !darwin

package transport

import (
	"net"
	"time"
)

// limitUnsent can only bound the whole of the kernel's buffer here, so it must
// leave room for what is in flight.
func limitUnsent(conn net.Conn) { _ = conn.(*net.TCPConn).SetWriteBuffer(8 * maxUnsent) }

// unacknowledged cannot ask the kernel here, so it answers the most that it could hold.
func unacknowledged(net.Conn) int64 { return 8 * maxUnsent }

func unsent(net.Conn) int64 { return 0 }

func limitRetransmission(net.Conn, time.Duration) {}
