package tap

import (
	"net"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/steadycast/steadycast/internal/base/testkit"
)

func TestAConnectionOutlastsAnOutageOfTenMinutes(t *testing.T) {
	listener, accepted := testkit.Must(net.Listen("tcp", "127.0.0.1:0")), make(chan net.Conn)
	defer listener.Close()
	go Accept(t.Context(), listener, 1, func(c net.Conn) (net.Conn, error) { return c, nil }, accepted)
	called, _, err := connect(t.Context(), listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	for which, conn := range map[string]net.Conn{"called": called, "accepted": <-accepted} {
		defer conn.Close()
		testkit.Must(conn.(*net.TCPConn).SyscallConn()).Control(func(socket uintptr) {
			option := func(name int) int { return testkit.Must(unix.GetsockoptInt(int(socket), unix.IPPROTO_TCP, name)) }
			if ends := time.Duration(option(unix.TCP_KEEPIDLE)+option(unix.TCP_KEEPINTVL)*option(unix.TCP_KEEPCNT)) * time.Second; ends < 10*time.Minute {
				t.Errorf("one that is %s ends after %v", which, ends)
			}
		})
	}
}
