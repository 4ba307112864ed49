package transport

import (
	"cmp"
	"context"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/steadycast/steadycast/internal/transport/jsep"
)

// lookup is of the machine's addresses. It can get or change them at any time, so they are looked up again, though not for every offer.
type lookup struct {
	sync.Mutex
	at  time.Time
	own []netip.Addr // IPv4 first; replaced, and never changed
}

const candidatesLast = time.Second

// mostAddresses bounds those in an answer, but for loopback and the operator's list. A client checks every one from each of its own.
const mostAddresses = 6

var loopback4 = netip.AddrFrom4([4]byte{127, 0, 0, 1})

// interfaceAddrs is a variable so that a test can give the machine another address.
var interfaceAddrs = net.InterfaceAddrs

// ownAddresses returns the last that were found, with the error if they cannot be looked up now.
func (l *lookup) ownAddresses() ([]netip.Addr, error) {
	l.Lock()
	defer l.Unlock()
	if time.Since(l.at) < candidatesLast {
		return l.own, nil
	}
	l.at = time.Now()
	networks, err := interfaceAddrs()
	if err != nil {
		return l.own, err
	}
	l.own = nil
	for _, network := range networks {
		if prefix, _ := netip.ParsePrefix(network.String()); prefix.Addr().IsGlobalUnicast() {
			l.own = append(l.own, prefix.Addr())
		}
	}
	slices.SortStableFunc(l.own, func(a, b netip.Addr) int { return a.BitLen() - b.BitLen() })
	return l.own, nil
}

// Call is what an offer's request shows of the address that its client called. Either may be zero.
type Call struct {
	// Named is the host in the client's URL, if that is an address.
	Named netip.Addr
	// Arrived is the address at which the request arrived, unless it says that a proxy has passed it on.
	Arrived netip.Addr
}

type callKey struct{}

// WithCall returns a context in which Accept knows of a Call.
func WithCall(ctx context.Context, c Call) context.Context {
	return context.WithValue(ctx, callKey{}, c)
}

// mediaPort is what the addresses in an answer are chosen from.
type mediaPort struct {
	bound      netip.AddrPort
	advertised []netip.AddrPort
	own        []netip.Addr
}

func (l *listener) mediaPort() mediaPort {
	return mediaPort{bound: l.addr, advertised: l.config.Advertise}
}

// candidates returns where an answer says that the port is, best first.
func (l *listener) candidates(ctx context.Context) (list []jsep.Candidate) {
	call, _ := ctx.Value(callKey{}).(Call)
	port := l.mediaPort()
	if port.listsOwn() {
		port.own, _ = l.lookup.ownAddresses() // if that fails, the last are still the best guess
	}
	for _, addr := range port.addresses(call) {
		list = append(list, jsep.Candidate{Addr: addr})
	}
	if l.tcp != nil {
		for _, udp := range list {
			list = append(list, jsep.Candidate{Addr: udp.Addr, TCP: true})
		}
	}
	return list
}

// listsOwn reports whether answers name the machine's addresses.
func (m mediaPort) listsOwn() bool { return len(m.advertised) == 0 && m.bound.Addr().IsUnspecified() }

// addresses returns those for one client. Some clients try only the first, so the address that was called goes first only
// if it is surely the port's. Any other may be a NAT's or a forwarder's, or a balancer's that passes no UDP, and follows the usual ones.
func (m mediaPort) addresses(call Call) []netip.AddrPort {
	var first, rest []netip.AddrPort
	called := m.called(call)
	for _, addr := range m.usual() {
		if addr.Addr() == called {
			first = append(first, addr)
		} else {
			rest = append(rest, addr)
		}
	}
	if called.IsValid() && len(first) == 0 {
		first = append(first, m.at(called))
	}
	list := append(first, rest...)
	var last []netip.AddrPort
	if call.Named.IsGlobalUnicast() && call.Named != called {
		last = append(last, m.forwardedAt(call.Named))
	}
	if m.listsOwn() {
		list, last = list[:min(len(list), mostAddresses-len(last))], append(last, m.at(loopback4))
	}
	return append(list, last...)
}

// usual returns the addresses that any client is told, but for loopback.
func (m mediaPort) usual() (list []netip.AddrPort) {
	for _, addr := range m.advertised {
		list = append(list, netip.AddrPortFrom(addr.Addr(), cmp.Or(addr.Port(), m.bound.Port())))
	}
	for _, addr := range m.own {
		if m.takesAt(addr) {
			list = append(list, m.at(addr))
		}
	}
	if len(list) == 0 && !m.listsOwn() {
		list = append(list, m.bound)
	}
	return list
}

// called returns the address that the client called, if that is surely one of the port's.
func (m mediaPort) called(call Call) netip.Addr {
	addr := cmp.Or(call.Named, call.Arrived)
	switch {
	case slices.ContainsFunc(m.usual(), func(a netip.AddrPort) bool { return a.Addr() == addr }):
		return addr
	case addr != call.Arrived, !m.takesAt(addr):
	case addr == loopback4, addr == netip.IPv6Loopback(): // a proxy on this machine calls there, for anybody
	case addr.Is6() && addr.IsLinkLocalUnicast(): // SDP cannot say on which link
	case call.Named.IsValid(), len(m.advertised) == 0:
		return addr
	case addr.Is6() && !addr.IsPrivate(): // the NAT that the operator's list is for does not translate those
		return addr
	}
	return netip.Addr{}
}

// takesAt reports whether the port is open at one of the machine's addresses.
func (m mediaPort) takesAt(addr netip.Addr) bool {
	bound := m.bound.Addr()
	return addr == bound || bound.IsUnspecified() && (addr.Is4() || addr.Is6() && bound.Is6())
}

func (m mediaPort) at(addr netip.Addr) netip.AddrPort {
	return netip.AddrPortFrom(addr, m.bound.Port())
}

// forwardedAt returns where the port is likeliest to be at another machine's address.
func (m mediaPort) forwardedAt(addr netip.Addr) netip.AddrPort {
	if len(m.advertised) == 0 {
		return m.at(addr)
	}
	return netip.AddrPortFrom(addr, m.usual()[0].Port())
}

// withReached adds to a relay's candidates the address at which its offer was taken, if they lack it. Behind
// NAT64 or a forwarder, the client can reach no other. It takes the ports of the best candidate, and comes last.
func withReached(candidates []jsep.Candidate, reached netip.Addr) []jsep.Candidate {
	if !reached.IsValid() || slices.ContainsFunc(candidates, func(c jsep.Candidate) bool { return c.Addr.Addr() == reached }) {
		return candidates
	}
	all := slices.Clone(candidates)
	for _, c := range candidates {
		if c.Addr.Addr() == candidates[0].Addr.Addr() {
			all = append(all, jsep.Candidate{Addr: netip.AddrPortFrom(reached, c.Addr.Port()), TCP: c.TCP})
		}
	}
	return all
}
