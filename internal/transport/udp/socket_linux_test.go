package udp

import (
	"net"
	"slices"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/transport/link"
	"github.com/steadycast/steadycast/internal/transport/link/linktest"
)

// collector keeps what the loop is handed.
type collector struct {
	Receiver
	got [][]byte
}

func (*collector) Prepare([]link.Route) {}

func (c *collector) Receive(_ link.Route, data []byte, _ units.Instant) {
	c.got = append(c.got, slices.Clone(data))
}

func TestTrainsGetThroughWithoutSegmentationOffload(t *testing.T) {
	for name, cripple := range map[string]func(*socket){
		"a kernel that lacks it": func(s *socket) { s.offload.Store(false) },
		// Without checksums, Linux refuses each train as it does on a narrow route.
		"a kernel that refuses it": func(s *socket) { testkit.Must(0, unix.SetsockoptInt(s.fd, unix.SOL_SOCKET, unix.SO_NO_CHECK, 1)) },
	} {
		var c collector
		p := testkit.Must(NewPoller(true, &c, new(link.Counters)))
		defer p.Close()
		near, far := testkit.Must(net.ListenPacket("udp", "127.0.0.1:0")), testkit.Must(net.ListenPacket("udp", "127.0.0.1:0"))
		train := link.Train{To: link.AddrPort(far.LocalAddr()), Datagrams: [][]byte{linktest.Video(1, 500), linktest.Video(2, 500), linktest.Video(3, 400)}}
		port := testkit.Must(p.Adopt(near, PortBuffer))
		defer port.Close()
		defer testkit.Must(p.Adopt(far, SessionBuffer)).Close()
		cripple(port.(*socket))
		port.Write([]link.Train{train}, units.Never)
		linktest.Eventually(t, "the train arrives", func() bool {
			testkit.Must(0, p.Wait(0))
			p.Drain(link.Now())
			return len(c.got) >= len(train.Datagrams)
		})
		if !slices.EqualFunc(c.got, train.Datagrams, slices.Equal) {
			t.Errorf("%s: got %.12x, want %.12x", name, c.got, train.Datagrams)
		}
	}
}
