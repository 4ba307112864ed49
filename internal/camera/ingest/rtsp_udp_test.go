package ingest

import (
	"net"
	"testing"

	"github.com/bluenviron/gortsplib/v5/pkg/headers"

	"github.com/steadycast/steadycast/internal/base/testkit"
)

// The ports are well known, and a camera that had them before may still be sending.
func TestAStrangersDatagramsAreNotTakenForAnRTSPSources(t *testing.T) {
	here := net.IPv4(127, 0, 0, 1)
	stranger, err := net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 2)})
	if err != nil {
		t.Skip("this system has only one loopback address")
	}
	defer stranger.Close()
	drone := testkit.Must(net.ListenUDP("udp", &net.UDPAddr{IP: here}))
	defer drone.Close()
	caller, s := announced(t, "m=video 0 RTP/AVP 96\r\n"+avcAttributes)
	var transport headers.Transport
	testkit.Must(0, transport.Unmarshal(caller.ask("SETUP", "", "Transport: RTP/AVP;unicast;client_port=2-3\r\n\r\n").Header["Transport"]))
	for n, tc := range []struct {
		from   *net.UDPConn
		number uint16
		passed bool
	}{{stranger, 0, true}, {drone, 1, true}, {stranger, 2, false}, {drone, 2, true}} { // the first may be the drone's other address
		testkit.Must(tc.from.WriteToUDP(slicePacket(tc.number, uint32(90*n)), &net.UDPAddr{IP: here, Port: transport.ServerPorts[0]}))
		if !tc.passed {
			continue
		}
		if got := testkit.Must(s.Read()).PTS.Milliseconds(); got != int64(n) {
			t.Fatalf("it took picture %d, want %d", got, n)
		}
	}
}
