package link

import (
	"net/netip"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/base/units"
)

func TestWhatAServerSendsAfterASessionsEndIsOverheard(t *testing.T) {
	network := testkit.Must(NewNetwork())
	defer network.Close()
	server, client := testkit.Must(listen(loopback)), testkit.Must(listen(loopback))
	defer server.Close()
	local, heard := netip.MustParseAddrPort(client.LocalAddr().String()), make(chan string, 1)
	client.Close()
	network.Overhear(local, netip.MustParseAddrPort(server.LocalAddr().String()), func(_ units.Instant, _ Heading, datagram []byte) {
		select {
		case heard <- string(datagram):
		default:
		}
	})
	for giveUp := time.After(30 * time.Second); ; {
		testkit.Must(server.WriteToUDPAddrPort([]byte("video"), local))
		select {
		case got := <-heard:
			if got != "video" {
				t.Errorf("heard %q", got)
			}
			return
		case <-giveUp:
			t.Fatal("nothing was heard")
		case <-time.After(time.Millisecond):
		}
	}
}
