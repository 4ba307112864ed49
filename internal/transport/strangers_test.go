package transport

import (
	"net"
	"net/netip"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/testkit"
)

func TestAnOfficeThatJoinsAtOnceKeepsItsPlacesWhoeverElseComes(t *testing.T) {
	const viewers, connectionsEach = 400, 4 // two sessions, from two interfaces
	e, office := &Endpoint{strangers: newStrangers()}, netip.MustParseAddr("203.0.113.7")
	e.Expect(office)
	honest := map[*tcpLink]bool{}
	for range viewers * connectionsEach {
		l := new(tcpLink)
		honest[l] = true
		e.strangers.add(l, office)
	}
	for i := range 2 * maxStrangers {
		botnet := netip.AddrFrom4([4]byte{byte(i), byte(i >> 8), 0, 1})
		if evicted, _ := e.strangers.add(new(tcpLink), botnet); honest[evicted] {
			t.Fatalf("attacker %d took a viewer's place", i)
		}
	}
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
	if read := relay.Stats().PacketsIn; read > maxStrangerDatagrams {
		t.Errorf("%d datagrams were read from a connection that no session had claimed", read)
	}
}
