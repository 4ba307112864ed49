package ingest

import (
	"cmp"
	"context"
	"errors"
	"net"
	"net/netip"
	"strings"
	"syscall"

	srt "github.com/datarhei/gosrt"
	srtnet "github.com/datarhei/gosrt/net"
	"github.com/datarhei/gosrt/packet"
	"golang.org/x/net/ipv4"
	"golang.org/x/net/ipv6"
	"golang.org/x/sys/unix"
)

// Several processes can have calls on one SRT port. Each call gets a connected socket, to which the kernel sends that caller's
// packets, whatever becomes of the other processes. The shared socket then gets only handshakes.
//
// The library takes no socket but its own. So its socket is connected to itself, where it can still send but receives nothing,
// and what our sockets receive is put in the library's queue. See journal/decisions/gateway/a-gateway-drains.md.

// receiveBuffer is what the library asks for its own socket. The kernel gives at most net.core.rmem_max.
const receiveBuffer = 12 << 20

// ListenShared opens a port for ShareSRT. It fails if the port is in use, and only afterwards lets this user's other sockets bind to it.
func ListenShared(address string) (net.PacketConn, error) {
	network := "udp"
	if at, err := netip.ParseAddrPort(address); err == nil { // as the library chooses
		network = map[bool]string{true: "udp4", false: "udp6"}[at.Addr().Is4()]
	}
	conn, err := net.ListenPacket(network, address)
	if err != nil {
		return nil, err
	}
	udp := conn.(*net.UDPConn)
	udp.SetReadBuffer(receiveBuffer)
	// One of these fails, unless the socket is of both families.
	_, _ = ipv4.NewPacketConn(udp).SetControlMessage(ipv4.FlagDst, true), ipv6.NewPacketConn(udp).SetControlMessage(ipv6.FlagDst, true)
	raw, err := udp.SyscallConn()
	if err == nil {
		err = reusePort("", "", raw)
	}
	if err != nil {
		udp.Close()
		return nil, err
	}
	return udp, nil
}

func reusePort(_, _ string, socket syscall.RawConn) (failed error) {
	err := socket.Control(func(fd uintptr) {
		unshare(fd)
		failed = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_REUSEPORT, 1)
	})
	return cmp.Or(err, failed)
}

// ShareSRT is ListenSRT on the port that ListenShared opened for an address. Processes that give the same secret can finish each other's handshakes.
func ShareSRT(address string, port SharedPort, secret string, refused func(net.Addr, string)) (SRTListener, error) {
	local := *port.LocalAddr().(*net.UDPAddr)
	if strings.HasPrefix(address, ":") { // both families
		local.IP = nil
	}
	config, events := gatewaySRT(refused)
	var own syscall.RawConn
	config.ListenerControl = func(_, _ string, socket syscall.RawConn) error {
		own = socket
		return reusePort("", "", socket)
	}
	listener, err := srt.Listen("srt", local.String(), config)
	if err != nil {
		return SRTListener{}, err
	}
	queue, err := adapt(listener, secret)
	if err = cmp.Or(err, connectToItself(own, local)); err != nil {
		listener.Close()
		return SRTListener{}, err
	}
	return SRTListener{Listener: listener, events: events, shared: &sharedSRT{port, queue, events}}, nil
}

// adapt sets the secret of a listener's cookies, and returns its queue of packets. The library exports neither. It must not be accepting yet.
func adapt(listener srt.Listener, secret string) (chan packet.Packet, error) {
	queue, cookie := unexported[chan packet.Packet](listener, "rcvQueue"), unexported[*srtnet.SYNCookie](listener, "syncookie")
	if queue == nil || cookie == nil {
		return nil, errOtherSRTLibrary
	}
	for _, name := range []string{"secret1", "secret2", "daddr"} {
		text := unexported[string](*cookie, name)
		if text == nil {
			return nil, errOtherSRTLibrary
		}
		*text = secret
	}
	return *queue, nil
}

func connectToItself(socket syscall.RawConn, local net.UDPAddr) (failed error) {
	err := socket.Control(func(fd uintptr) {
		var own unix.Sockaddr // in which the kernel takes "any address" for loopback
		if own, failed = unix.Getsockname(int(fd)); failed != nil {
			return
		}
		both, isBoth := own.(*unix.SockaddrInet6)
		if isBoth && local.IP == nil { // IPv6 may be switched off
			both.Addr = netip.MustParseAddr("127.0.0.1").As16()
		}
		failed = unix.Connect(int(fd), own)
	})
	return cmp.Or(err, failed)
}

// sharedSRT brings packets to a listener that receives none by itself.
type sharedSRT struct {
	port   SharedPort
	queue  chan<- packet.Packet
	events *srtEvents
}

// readPort returns once the shared socket has been closed, or ctx has ended.
func (s *sharedSRT) readPort(ctx context.Context) {
	data, control, number := make([]byte, srt.MAX_MSS_SIZE), make([]byte, 128), s.port.LocalAddr().(*net.UDPAddr).Port
	for ctx.Err() == nil {
		n, controlLength, flags, from, err := s.port.ReadMsgUDP(data, control)
		if errors.Is(err, net.ErrClosed) {
			return
		}
		var v4 ipv4.ControlMessage
		var v6 ipv6.ControlMessage
		if err != nil || flags&unix.MSG_TRUNC != 0 || v4.Parse(control[:controlLength]) != nil || v6.Parse(control[:controlLength]) != nil {
			continue
		}
		to := &net.UDPAddr{IP: v4.Dst, Port: number} // the answer must come from the address that was called
		if to.IP == nil {
			to.IP = v6.Dst
		}
		s.deliver(ctx, data[:n], from, to)
	}
}

// readCall gives a call its own socket until ctx ends. If it can have none, the shared socket gets its packets.
func (s *sharedSRT) readCall(ctx context.Context, call srt.Conn) {
	to, remote := call.LocalAddr().(*net.UDPAddr), call.RemoteAddr().(*net.UDPAddr)
	to.Zone = remote.Zone
	conn, err := (&net.Dialer{LocalAddr: to, Control: reusePort}).Dial("udp", remote.String())
	if err != nil {
		return
	}
	own := conn.(*net.UDPConn)
	own.SetReadBuffer(receiveBuffer)
	context.AfterFunc(ctx, func() { own.Close() })
	go func() {
		data, caller := make([]byte, srt.MAX_MSS_SIZE+1), remote.AddrPort()
		for {
			n, sender, err := own.ReadFromUDPAddrPort(data)
			if errors.Is(err, net.ErrClosed) {
				return
			}
			if err != nil || n > srt.MAX_MSS_SIZE { // an error is ICMP's word, which SRT does not go by
				continue
			}
			from := remote
			if sender.Port() != caller.Port() || sender.Addr().Unmap() != caller.Addr().Unmap() { // it came before the socket was connected
				from = net.UDPAddrFromAddrPort(sender)
			}
			s.deliver(ctx, data[:n], from, to)
		}
	}()
}

// deliver waits for room in a queue, and meanwhile the kernel keeps what comes. The library would not wait for a call's own.
func (s *sharedSRT) deliver(ctx context.Context, datagram []byte, from, to *net.UDPAddr) {
	p, err := packet.NewPacketFromData(from, datagram)
	if err != nil || len(datagram) == 0 {
		return
	}
	p.Header().LocalAddr = to
	queue, closed := s.queue, (<-chan struct{})(nil)
	if c := s.events.call(p.Header().DestinationSocketId); c != nil && c.isFor(p) {
		queue, closed = c.inside.arrivals, c.closed
	}
	select {
	case queue <- p:
	case <-closed:
	case <-ctx.Done():
	}
}
