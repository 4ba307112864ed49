//go:build !linux && !darwin

package transport

import "net"

// limitUnsent can only bound the whole of the kernel's buffer here, so it must
// leave room for what is in flight.
func limitUnsent(conn net.Conn) { _ = conn.(*net.TCPConn).SetWriteBuffer(8 * maxUnsent) }
