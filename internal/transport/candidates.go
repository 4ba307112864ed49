package transport

import (
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/steadycast/steadycast/internal/transport/jsep"
)

// lookup is of the candidates, which tell a client where the port is. A machine can get or
// change its addresses at any time, so they are looked up again, though not for every offer.
type lookup struct {
	sync.Mutex
	at time.Time
}

const candidatesLast = time.Second

// interfaceAddrs is a variable so that a test can give the machine another address.
var interfaceAddrs = net.InterfaceAddrs

func (l *listener) currentCandidates() []jsep.Candidate {
	l.lookup.Lock()
	defer l.lookup.Unlock()
	if l.addr.IsValid() && time.Since(l.lookup.at) >= candidatesLast {
		l.findCandidates() // if that fails, the last are still the best guess
	}
	return l.candidates
}

func (l *listener) findCandidates() (err error) {
	l.lookup.at = time.Now()
	advertised := l.config.Advertise
	if len(advertised) == 0 {
		if advertised, err = reachableAt(l.addr.Addr()); err != nil {
			return err
		}
	}
	var list []jsep.Candidate
	for _, addr := range advertised {
		if addr.Port() == 0 {
			addr = netip.AddrPortFrom(addr.Addr(), l.addr.Port())
		}
		list = append(list, jsep.Candidate{Addr: addr})
	}
	if l.tcp != nil {
		for _, udp := range list {
			list = append(list, jsep.Candidate{Addr: udp.Addr, TCP: true})
		}
	}
	l.candidates = list
	return nil
}

// reachableAt returns the addresses of a socket bound to addr, loopback last.
func reachableAt(addr netip.Addr) (found []netip.AddrPort, err error) {
	if !addr.IsUnspecified() {
		return []netip.AddrPort{netip.AddrPortFrom(addr, 0)}, nil
	}
	networks, err := interfaceAddrs()
	for _, network := range networks {
		prefix, _ := netip.ParsePrefix(network.String())
		if a := prefix.Addr(); a.IsGlobalUnicast() && (a.Is4() || addr.Is6()) {
			found = append(found, netip.AddrPortFrom(a, 0))
		}
	}
	slices.SortStableFunc(found, func(a, b netip.AddrPort) int { return a.Addr().BitLen() - b.Addr().BitLen() })
	const most = 6 // a client checks every one from each of its own
	return append(found[:min(len(found), most)], netip.MustParseAddrPort("127.0.0.1:0")), err
}
