package transport

import (
	"net"
	"net/netip"
	"runtime"
	"testing"
	"time"
	"weak"

	"github.com/steadycast/steadycast/internal/base/testkit"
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

func TestAStrangersClosedConnectionIsLetGoAtOnce(t *testing.T) {
	e := start(t, Config{Listen: "127.0.0.1:0"})
	listener := testkit.Must(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	testkit.Must(net.Dial("tcp", listener.Addr().String())).Close()
	l := newTCPLink(testkit.Must(listener.Accept()), &e.count)
	held, began := weak.Make(l), time.Now()
	e.receiveStranger(l)
	for l = nil; held.Value() != nil; runtime.GC() {
		if time.Since(began) > claimWithin*9/10 {
			t.Fatal("it is kept until its time to be claimed is over")
		}
	}
}
