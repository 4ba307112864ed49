package tap

import (
	"fmt"
	"net"
	"testing"
	"time"

	"golang.org/x/net/icmp"

	"github.com/steadycast/steadycast/internal/base/testkit"
)

func TestAUDPSenderWhoseFirewallPassesOnlyPingsIsTimed(t *testing.T) {
	allowed, err := icmp.ListenPacket("udp4", "0.0.0.0")
	if err != nil {
		if allowed, err = icmp.ListenPacket("ip4:icmp", "0.0.0.0"); err != nil {
			t.Skip("this system allows no ping:", err)
		}
	}
	allowed.Close()
	firewall, err := net.ListenPacket("udp", fmt.Sprint("127.0.0.39:", TraceroutePort))
	if err != nil {
		t.Skip("the sender cannot have its address:", err)
	}
	defer firewall.Close()
	free := testkit.Must(net.ListenPacket("udp", "127.0.0.1:0"))
	free.Close()
	var b Binding
	b.Host, b.Port, _ = net.SplitHostPort(free.LocalAddr().String())
	tap := testkit.Must(OpenUDP(b, func([]byte) {}))
	go tap.Carry(t.Context())
	firewall.WriteTo([]byte("video"), free.LocalAddr())
	for patience := time.Now().Add(30 * time.Second); tap.Heard().RoundTrip == 0; time.Sleep(10 * time.Millisecond) {
		if time.Now().After(patience) {
			t.Fatal("its link is not counted")
		}
	}
}
