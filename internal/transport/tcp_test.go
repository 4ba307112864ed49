package transport

import (
	"errors"
	"net"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/transport/tcp"
)

func TestWithUDPBlockedASessionRunsOverTCP(t *testing.T) {
	t.Parallel()
	relay := start(t, Config{Listen: "127.0.0.1:0", TCP: true})
	s := connect(t, relay, newNAT(t, func(bool, []byte) bool { return false }).config())
	s.works(t, 1)
	s.viewer.stop()
	await(t, relay.closed)
}

func TestASessionWhoseConnectionBreaksWithoutAGoodbyeEndsBeforeItsConsent(t *testing.T) {
	t.Parallel()
	relay := start(t, Config{Listen: "127.0.0.1:0", TCP: true})
	s := connect(t, relay, newNAT(t, func(bool, []byte) bool { return false }).config())
	s.viewer.do(func(units.Instant) { s.viewer.tcpLinkOf(s.atViewer.id).Reset() })
	eventually(t, "the session ends", func() bool {
		relay.do(func(now units.Instant) {
			relay.nextSweep = 0
			relay.tend(now.Add(reconnectTimeout + time.Second))
		})
		return len(relay.closed) > 0
	})
	if why := await(t, relay.closed); !strings.Contains(why.Detail, "connection broke") {
		t.Errorf("the relay was told %+v", why)
	}
}

func TestABrokenConnectionIsNotTakenForTheRelaysGoodbye(t *testing.T) {
	t.Parallel()
	relay := start(t, Config{Listen: "127.0.0.1:0", TCP: true})
	s := connect(t, relay, newNAT(t, func(bool, []byte) bool { return false }).config())
	s.viewer.do(func(units.Instant) { s.viewer.tcpLinkOf(s.atViewer.id).Reset() })
	if why := await(t, s.viewer.closed); why.Reason == session.Ended {
		t.Errorf("the viewer was told %+v, and would not wait for the lease to end", why)
	}
}

func TestTCPConnectionsThatClaimNoSessionAreClosed(t *testing.T) {
	t.Parallel()
	relay := start(t, Config{Listen: "127.0.0.1:0", TCP: true})
	s := connect(t, relay, Config{})
	var conns []net.Conn
	for _, says := range []string{"", "\x00", "\xff\xffGET", "\x00\x08 garbage"} {
		conn := testkit.Must(net.Dial("tcp", relay.Addr().String()))
		defer conn.Close()
		conn.Write([]byte(says))
		conn.SetReadDeadline(time.Now().Add(patience))
		conns = append(conns, conn)
	}
	for i, conn := range conns {
		if n, err := conn.Read(make([]byte, 1)); n > 0 || errors.Is(err, os.ErrDeadlineExceeded) {
			t.Errorf("connection %d: read %d bytes, %v", i, n, err)
		}
	}
	s.works(t, 1)
}

func TestAStrangerCannotFillTheLoopsInboxOverTCP(t *testing.T) {
	t.Parallel()
	relay := start(t, Config{Listen: "127.0.0.1:0", TCP: true})
	conn := testkit.Must(net.Dial("tcp", relay.Addr().String()))
	defer conn.Close()
	conn.SetDeadline(time.Now().Add(patience))
	for err := error(nil); err == nil; {
		_, err = conn.Write([]byte("\x00\x08 garbage"))
	}
	if read := relay.Stats().PacketsIn; read > tcp.MaxStrangerDatagrams {
		t.Errorf("%d datagrams were read from a connection that no session had claimed", read)
	}
}
