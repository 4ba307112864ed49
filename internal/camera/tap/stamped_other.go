//go:build !linux

package tap

import (
	"net"
	"net/netip"
	"time"
)

type stampedReader struct{ socket *net.UDPConn }

func newStampedReader(socket *net.UDPConn) *stampedReader { return &stampedReader{socket} }

func (r *stampedReader) read(buffer []byte) (n int, from netip.AddrPort, reached time.Time, err error) {
	n, from, err = r.socket.ReadFromUDPAddrPort(buffer)
	return n, from, time.Now(), err
}
