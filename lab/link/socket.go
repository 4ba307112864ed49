package link

import (
	"errors"
	"net"
	"net/netip"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/transport"
)

const (
	udpHeaders    units.Bytes = 20 + 8
	receiveBuffer             = 2 << 20 // the system may grant less
)

// listen opens a UDP socket on which the kernel stamps each datagram as it
// arrives. On loopback that is within the sender's own system call, so the
// stamp is the true send time however late this process reads it.
func listen(ip netip.Addr) (*net.UDPConn, error) { return listenAt(netip.AddrPortFrom(ip, 0)) }

func listenAt(address netip.AddrPort) (*net.UDPConn, error) {
	conn, err := net.ListenUDP("udp", &net.UDPAddr{IP: address.Addr().AsSlice(), Port: int(address.Port())})
	if err != nil {
		return nil, err
	}
	_ = conn.SetReadBuffer(receiveBuffer)
	if raw, err := conn.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { _ = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_TIMESTAMP, 1) })
	}
	return conn, nil
}

// receive hands each datagram to handle, until conn is closed or its deadline passes.
func receive(conn *net.UDPConn, handle func(at units.Instant, from netip.AddrPort, datagram []byte)) {
	buffer, control := make([]byte, 2048), make([]byte, 64)
	var at units.Instant
	for {
		n, controlled, _, from, err := conn.ReadMsgUDPAddrPort(buffer, control)
		var failure net.Error
		switch {
		case err == nil:
			// A train's datagrams share one stamp, and each conversion of it errs by
			// some nanoseconds. Links go by time, and would shuffle them.
			at = max(at, arrival(control[:controlled]))
			handle(at, netip.AddrPortFrom(from.Addr().Unmap(), from.Port()), buffer[:n])
		case errors.Is(err, net.ErrClosed), errors.As(err, &failure) && failure.Timeout():
			return
		}
	}
}

// arrival reads the kernel's stamp, the only control message asked for.
func arrival(control []byte) units.Instant {
	now := time.Now()
	if len(control) < unix.CmsgLen(int(unsafe.Sizeof(unix.Timeval{}))) {
		return transport.InstantOf(now)
	}
	stamp := (*unix.Timeval)(unsafe.Pointer(&control[unix.CmsgLen(0)]))
	// The stamp is on the wall clock, which may be set; only its age is used.
	return transport.InstantOf(now.Add(-max(0, now.Sub(time.Unix(stamp.Unix())))))
}

// local reports whether sockets can be bound to ip. On Linux all of 127/8 can.
func local(ip netip.Addr) bool {
	conn, err := net.ListenUDP("udp", &net.UDPAddr{IP: ip.AsSlice()})
	if err == nil {
		conn.Close()
	}
	return err == nil
}
