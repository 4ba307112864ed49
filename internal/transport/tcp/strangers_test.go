package tcp

import (
	"net"
	"net/netip"
	"runtime"
	"testing"
	"time"
	"weak"

	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/transport/link"
)

func TestAnOfficeThatJoinsAtOnceKeepsItsPlacesWhoeverElseComes(t *testing.T) {
	const viewers, connectionsEach = 400, 4 // two sessions, from two interfaces
	s, office := newStrangers(), netip.MustParseAddr("203.0.113.7")
	s.expect(office, 10*time.Second)
	honest := map[*Link]bool{}
	for range viewers * connectionsEach {
		l := new(Link)
		honest[l] = true
		s.add(l, office)
	}
	for i := range 2 * maxStrangers {
		botnet := netip.AddrFrom4([4]byte{byte(i), byte(i >> 8), 0, 1})
		if evicted, _ := s.add(new(Link), botnet); honest[evicted] {
			t.Fatalf("attacker %d took a viewer's place", i)
		}
	}
}

func TestAStrangersClosedConnectionIsLetGoAtOnce(t *testing.T) {
	p := testkit.Must(Listen("127.0.0.1:0", nobody{}, new(link.Counters)))
	defer p.Close()
	testkit.Must(net.Dial("tcp", p.listener.Addr().String())).Close()
	l := NewICE(testkit.Must(p.listener.Accept()), p.count)
	held, began := weak.Make(l), time.Now()
	p.receiveStranger(l)
	for l = nil; held.Value() != nil; runtime.GC() {
		if time.Since(began) > claimWithin*9/10 {
			t.Fatal("it is kept until its time to be claimed is over")
		}
	}
}
