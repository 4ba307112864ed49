package link

import (
	"context"
	"encoding/binary"
	"net"
	"net/netip"
	"os"
	"sync"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/transport"
)

// mirrored is the addresses that lead to a Mirror.
var mirrored = netip.MustParsePrefix("10.214.0.0/16")

// Mirror takes connections across paths on the kernel's own TCP, in place of the
// model. A client connects to an address behind a TUN device, and the Mirror gives
// each packet back with its addresses swapped, once it has crossed. That leaves the
// checksums right, and the server sees the client at that address.
type Mirror struct {
	tun *os.File

	mu        sync.Mutex
	addresses map[*Gateway]netip.Addr
	servers   map[netip.AddrPort]*stream     // by a gateway's address and a server's port: how to get there
	flows     map[netip.AddrPort]*reflection // by a gateway's address and a client's port
}

// reflection is one connection through a Mirror.
type reflection struct {
	upgradeSpy
	next [2]uint32 // by Heading: the sequence number of the first byte not yet seen
}

// NewMirror makes one, which closes with the network. It changes the host's
// routes, so run it in a network namespace of its own.
func (n *Network) NewMirror() (*Mirror, error) {
	tun, err := openMirror()
	if err != nil {
		return nil, err
	}
	context.AfterFunc(n.ctx, func() { tun.Close() })
	m := &Mirror{tun: tun, addresses: map[*Gateway]netip.Addr{}, servers: map[netip.AddrPort]*stream{}, flows: map[netip.AddrPort]*reflection{}}
	go func() {
		for packet := make([]byte, 2048); ; {
			n, err := tun.Read(packet)
			if err != nil {
				return
			}
			m.reflect(transport.Now(), packet[:n])
		}
	}()
	return m, nil
}

// dial connects to a server on loopback, along a stream's ways.
func (m *Mirror) dial(ctx context.Context, s *stream, server string) (net.Conn, error) {
	target, err := netip.ParseAddrPort(server)
	if err != nil {
		return nil, err
	}
	m.mu.Lock()
	if !m.addresses[s.gateway].IsValid() {
		ip := mirrored.Addr().As4()
		binary.BigEndian.PutUint16(ip[2:], uint16(len(m.addresses)+1))
		m.addresses[s.gateway] = netip.AddrFrom4(ip)
	}
	image := netip.AddrPortFrom(m.addresses[s.gateway], target.Port())
	m.servers[image] = s
	m.mu.Unlock()
	dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: loopback.AsSlice()}}
	return dialer.DialContext(ctx, "tcp", image.String())
}

func (m *Mirror) reflect(at units.Instant, packet []byte) {
	const plainIPv4, ipHeader, protocolTCP, syn = 0x45, 20, 6, 0x02
	if len(packet) < 2*ipHeader || packet[0] != plainIPv4 || packet[9] != protocolTCP {
		return
	}
	segment, image := packet[ipHeader:], netip.AddrFrom4([4]byte(packet[16:]))
	opens := segment[13]&syn != 0
	r, heading := m.find(image, binary.BigEndian.Uint16(segment), binary.BigEndian.Uint16(segment[2:]), opens)
	if r == nil {
		return
	}
	if sequence := binary.BigEndian.Uint32(segment[4:]); opens {
		r.next[heading] = sequence + 1
	} else {
		r.watch(at, heading, sequence, segment[segment[12]>>4*4:])
	}
	swapped := append(append(append(packet[:12:12], packet[16:20]...), packet[12:16]...), segment...)
	r.stream.cross(heading, units.Bytes(len(packet)), func() { _, _ = m.tun.Write(swapped) }) // it fails once the run is over
}

// find returns the connection that a packet belongs to, and its heading.
func (m *Mirror) find(image netip.Addr, fromPort, toPort uint16, opens bool) (*reflection, Heading) {
	m.mu.Lock()
	defer m.mu.Unlock()
	from, to := netip.AddrPortFrom(image, fromPort), netip.AddrPortFrom(image, toPort)
	s := m.servers[to]
	if s == nil {
		return m.flows[to], Down
	}
	if opens {
		m.flows[from] = &reflection{upgradeSpy: upgradeSpy{stream: s, client: from}}
	}
	return m.flows[from], Up
}

// watch shows the spy each byte as it first leaves, and its Tap each retransmission that may hold RTP.
func (r *reflection) watch(at units.Instant, heading Heading, sequence uint32, data []byte) {
	old := min(max(int(int32(r.next[heading]-sequence)), 0), len(data))
	r.next[heading] += uint32(len(data) - old)
	r.see(at, heading, data[old:])
	if old > 0 && heading == Down && int(r.next[Down]-sequence) > r.sinceRTP && r.sawRTP {
		r.tap(at, Down, nil)
	}
}
