package tap

import (
	"net"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/testkit"
)

func TestAPortThatTheLastConnectionStillHoldsIsWaitedFor(t *testing.T) {
	last := testkit.Must(net.ListenPacket("udp", "127.0.0.1:0"))
	host, port, _ := net.SplitHostPort(last.LocalAddr().String())
	time.AfterFunc(50*time.Millisecond, func() { last.Close() })
	testkit.Must(Binding{Host: host, Port: port}.listen()).Close()
}
