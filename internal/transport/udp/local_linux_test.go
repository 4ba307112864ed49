package udp

import (
	"fmt"
	"net"
	"net/netip"
	"os/exec"
	"slices"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/transport/link"
	"github.com/steadycast/steadycast/internal/transport/link/linktest"
)

// callers keeps the route of each datagram.
type callers struct {
	collector
	routes []link.Route
}

func (c *callers) Receive(from link.Route, _ []byte, _ units.Instant) {
	c.routes = append(c.routes, from)
}

// openPort returns a port that is bound to no one address, and its number.
func openPort(t testing.TB, network string, to Receiver) (*socket, uint16) {
	p := testkit.Must(NewPoller(true, to, new(link.Counters)))
	t.Cleanup(p.Close)
	conn := testkit.Must(net.ListenPacket(network, ":0"))
	number := link.AddrPort(conn.LocalAddr()).Port()
	port := testkit.Must(p.Adopt(conn, PortBuffer))
	t.Cleanup(port.Close)
	return port.(*socket), number
}

func TestAPortAnswersFromTheAddressThatWasCalled(t *testing.T) {
	if !testkit.Isolated(t) {
		return
	}
	const setUp = "ip link set lo up; for a in 192.0.2.1 192.0.2.2 192.0.2.3; do ip address add $a dev lo; done; for a in 1 2 3; do ip address add 2001:db8::$a dev lo nodad; done"
	if out, err := exec.Command("sh", "-ec", setUp).CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	v4, v6 := []string{"192.0.2.1 192.0.2.2", "192.0.2.1 192.0.2.3"}, []string{"2001:db8::1 2001:db8::2", "2001:db8::1 2001:db8::3"}
	for network, calls := range map[string][]string{"udp": slices.Concat(v4, v6), "udp4": v4, "udp6": v6} {
		for _, offload := range []bool{true, false} {
			var c callers
			port, number := openPort(t, network, &c)
			port.offload.Store(offload)
			readers := []Shared{port, port.Another()}
			var conns []*net.UDPConn
			for i, call := range calls {
				var from, to string
				fmt.Sscan(call, &from, &to)
				// A connected socket, like a stateful firewall, hears only the address that it called.
				conn := testkit.Must(net.DialUDP("udp", &net.UDPAddr{IP: net.ParseIP(from)}, net.UDPAddrFromAddrPort(netip.AddrPortFrom(netip.MustParseAddr(to), number))))
				defer conn.Close()
				conn.Write(linktest.ReceiverReport())
				conns = append(conns, conn)
				linktest.Eventually(t, "the call arrives", func() bool {
					readers[i%2].DrainTo(link.Now(), &c)
					return len(c.routes) > i
				})
			}
			video := [][]byte{linktest.Video(1, 500), linktest.Video(2, 500), linktest.Video(3, 400)}
			var trains []link.Train
			for _, route := range c.routes {
				trains = append(trains, route.Train(video[:2]), route.Train(video[2:]))
			}
			port.Write(trains, units.Never)
			for _, conn := range conns {
				conn.SetReadDeadline(time.Now().Add(linktest.Patience))
				for _, want := range video {
					got := make([]byte, link.MaxDatagram)
					if n, err := conn.Read(got); err != nil || !slices.Equal(got[:n], want) {
						t.Fatalf("%s, offload %v: the caller of %v got %d bytes: %v", network, offload, conn.RemoteAddr(), n, err)
					}
				}
			}
		}
	}
}

// BenchmarkWrite gives what it costs to say where trains leave from. Nobody reads them, so they are dropped on arrival.
func BenchmarkWrite(b *testing.B) {
	for _, packets := range []int{1, 3, 12} {
		for _, from := range []string{"any", "127.0.0.2"} {
			b.Run(fmt.Sprintf("packets=%d/from=%s", packets, from), func(b *testing.B) {
				port, _ := openPort(b, "udp", new(collector))
				sink := testkit.Must(net.ListenPacket("udp", "127.0.0.1:0"))
				defer sink.Close()
				route := link.Route{Addr: link.AddrPort(sink.LocalAddr())}
				if addr, err := netip.ParseAddr(from); err == nil {
					route.Local = link.LocalAt(addr, 0)
				}
				trains := slices.Repeat([]link.Train{route.Train(slices.Repeat([][]byte{linktest.Video(1, 1200)}, packets))}, 8)
				for b.Loop() {
					port.Write(trains, units.Never)
				}
				b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*len(trains)), "ns/train")
			})
		}
	}
}
