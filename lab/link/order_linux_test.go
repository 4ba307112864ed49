package link

import (
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/lab/netem"
)

func TestDatagramsThatTheKernelStampsAlikeKeepTheirOrder(t *testing.T) {
	c := newCall(t, newGateway(t, NewLink(netem.Spec{Delay: time.Millisecond}, time.Now(), 1)), "sendonly")
	var err error
	testkit.Must(c.client.SyscallConn()).Control(func(fd uintptr) { err = unix.SetsockoptInt(int(fd), unix.SOL_UDP, unix.UDP_SEGMENT, 1) })
	if err != nil {
		t.Skip("this kernel cannot send a train in one call")
	}
	const train = "abcdefghijklmnopqrstuvwxyz"
	c.up(train)
	got := ""
	for range train {
		datagram, _ := read(t, c.server)
		got += datagram
	}
	if got != train {
		t.Errorf("a link that only delays delivered %s", got)
	}
}
