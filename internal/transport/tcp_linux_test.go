package transport

import (
	"net"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/steadycast/steadycast/internal/testkit"
	"github.com/steadycast/steadycast/internal/units"
)

func TestAConnectionUsesRenoAndTellsOfItsBacklog(t *testing.T) {
	listener := testkit.Must(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	far := testkit.Must(net.Dial("tcp", listener.Addr().String())) // and reads nothing
	defer far.Close()
	e := testkit.Must(Listen(Config{}))
	defer e.Release()
	l := newTCPLink(testkit.Must(listener.Accept()), &e.count)
	defer l.reset()
	e.serveTCP(l)

	withSocket(l.conn, func(fd int) {
		if name, _ := unix.GetsockoptString(fd, unix.IPPROTO_TCP, unix.TCP_CONGESTION); name != "reno" {
			t.Errorf("its congestion control is %q", name)
		}
	})
	if wait := backlog(l.conn); wait != 0 {
		t.Errorf("an idle connection has a backlog of %v", wait)
	}
	eventually(t, "a backlog, and drops beyond it", func() bool {
		for range 100 {
			l.write([]train{{datagrams: [][]byte{video(1, 1200)}}}, units.Never)
		}
		return backlog(l.conn) > 0 && e.count.dropped[Overflow].Load() > 0
	})
}
