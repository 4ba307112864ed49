package tap

import (
	"encoding/binary"
	"net"
	"net/netip"
	"time"

	"golang.org/x/sys/unix"
)

// stampedReader gives each datagram the kernel's time of arrival, which no stall of ours moves.
type stampedReader struct {
	socket  *net.UDPConn
	control []byte
	last    time.Time
}

func newStampedReader(socket *net.UDPConn) *stampedReader {
	if raw, err := socket.SyscallConn(); err == nil {
		raw.Control(func(fd uintptr) { unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_TIMESTAMPNS, 1) })
	}
	return &stampedReader{socket, make([]byte, 64), time.Now()}
}

func (r *stampedReader) read(buffer []byte) (n int, from netip.AddrPort, reached time.Time, err error) {
	n, said, _, from, err := r.socket.ReadMsgUDPAddrPort(buffer, r.control)
	var stamp unix.Timespec
	if reached = time.Now(); err == nil && said > unix.CmsgLen(0) {
		if _, err := binary.Decode(r.control[unix.CmsgLen(0):said], binary.NativeEndian, &stamp); err == nil {
			// The stamp is by the wall clock, which may have been set since.
			reached = reached.Add(-min(max(reached.Sub(time.Unix(stamp.Unix())), 0), reached.Sub(r.last)))
		}
	}
	r.last = reached
	return n, from, reached, err
}
