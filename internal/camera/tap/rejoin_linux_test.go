package tap

import (
	"net"
	"net/netip"
	"os/exec"
	"sync/atomic"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/testkit"
)

func TestAGroupIsHeardAgainAfterItsInterfaceIsReplugged(t *testing.T) {
	if t.Parallel(); !testkit.Isolated(t) {
		return
	}
	plug := func(first string) {
		testkit.Must(exec.Command("sh", "-ec", first+`ip link add radio type veth peer name air; ip addr add 10.9.0.1/24 dev radio
			ip link set air up; ip link set radio up; ip route add 239.0.0.0/8 dev radio`).Output())
	}
	plug("")
	var last atomic.Value
	tap := testkit.Must(OpenUDP(Binding{Port: "5000", Group: netip.MustParseAddr("239.1.1.1")}, func(datagram []byte) { last.Store(string(datagram)) }))
	go tap.Carry(t.Context())
	for _, when := range []string{"before", "after"} {
		testkit.Poll{Every: 20 * time.Millisecond, Patience: 20 * time.Second}.Until(t, "it is heard "+when, func() bool {
			sender := testkit.Must(net.Dial("udp", "239.1.1.1:5000"))
			defer sender.Close()
			sender.Write([]byte(when))
			return last.Load() == when
		})
		plug("ip link del radio; ")
	}
}
