package tap

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/net/ipv4"
	"golang.org/x/net/ipv6"
)

// Binding is where a udp:// source's options say to listen, and to whom.
type Binding struct {
	Host, Port  string // with no host, on every address as ffmpeg would
	Only, Never []netip.Addr
	Peers       []netip.AddrPort // if any, the only sockets that are heard
	Group       netip.Addr       // if it is multicast. Host then chooses the interface
	Shared      bool             // other programs may have the port too
}

func (b Binding) admits(from netip.AddrPort) bool {
	host := from.Addr().Unmap().WithZone("")
	return (len(b.Only) == 0 || slices.Contains(b.Only, host)) && !slices.Contains(b.Never, host) &&
		(len(b.Peers) == 0 || slices.Contains(b.Peers, netip.AddrPortFrom(host, from.Port())))
}

// listen waits a moment for a port that is taken. The last connection lets go of it in its own time,
// and so does any ffmpeg that was being started just then.
func (b Binding) listen() (conn net.PacketConn, err error) {
	const tries, apart = 50, 20 * time.Millisecond
	for range tries {
		if conn, err = b.bind(); !errors.Is(err, syscall.EADDRINUSE) {
			break
		}
		time.Sleep(apart)
	}
	return conn, err
}

func (b Binding) bind() (net.PacketConn, error) {
	if !b.Group.IsValid() {
		var config net.ListenConfig
		if b.Shared {
			config.Control = func(_, _ string, socket syscall.RawConn) error { return socket.Control(share) }
		}
		return config.ListenPacket(context.Background(), "udp", net.JoinHostPort(b.Host, b.Port))
	}
	group, err := net.ResolveUDPAddr("udp", net.JoinHostPort(b.Group.String(), b.Port))
	if err != nil {
		return nil, err
	}
	via, err := b.via()
	if err != nil {
		return nil, err
	}
	conn, err := listenAtGroup(group, via, b.Shared)
	if err != nil {
		return nil, err
	}
	if err := b.join(conn, via, group); err != nil {
		conn.Close()
		return nil, fmt.Errorf("its group cannot be joined: %w; give the address of this machine on the source's network as localaddr=", err)
	}
	return conn, nil
}

// keepJoined joins the group again while nothing is heard, since a membership dies with its interface.
func (b Binding) keepJoined(life context.Context, conn net.PacketConn, heard *atomic.Bool) {
	for tick := time.Tick(500 * time.Millisecond); b.Group.IsValid() && life.Err() == nil; <-tick {
		if heard.Swap(false) {
			continue
		}
		if via, err := b.via(); err == nil {
			_ = b.join(conn, via, &net.UDPAddr{IP: b.Group.AsSlice()}) // which fails if it is still a member
		}
	}
}

// join names the sources to the network too, since a router may pass on nothing otherwise (RFC 4607).
func (b Binding) join(conn net.PacketConn, via *net.Interface, group *net.UDPAddr) error {
	var member interface {
		JoinGroup(*net.Interface, net.Addr) error
		JoinSourceSpecificGroup(_ *net.Interface, group, source net.Addr) error
	} = ipv6.NewPacketConn(conn)
	if b.Group.Is4() {
		member = ipv4.NewPacketConn(conn)
	}
	var joined []netip.Addr
	for _, source := range b.Only {
		if source.Is4() != b.Group.Is4() || slices.Contains(joined, source) {
			continue
		}
		if err := member.JoinSourceSpecificGroup(via, group, &net.UDPAddr{IP: source.AsSlice()}); err != nil {
			return err
		}
		joined = append(joined, source)
	}
	if len(joined) > 0 {
		return nil
	}
	return member.JoinGroup(via, group)
}

// via returns the interface on which to join the group, or nil if the routes are to choose.
func (b Binding) via() (*net.Interface, error) {
	if zone := b.Group.Zone(); zone != "" {
		return net.InterfaceByName(zone)
	}
	local, err := net.ResolveIPAddr("ip", b.Host)
	if err != nil || local.IP == nil || local.IP.IsUnspecified() {
		return nil, err
	}
	all, err := net.Interfaces()
	if err != nil {
		return nil, err
	}
	for _, via := range all {
		addresses, _ := via.Addrs()
		if slices.ContainsFunc(addresses, func(a net.Addr) bool { own, ok := a.(*net.IPNet); return ok && own.IP.Equal(local.IP) }) {
			return &via, nil
		}
	}
	return nil, errors.New("no interface of this machine has the address that the URL says to listen at")
}
