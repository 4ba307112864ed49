package link

import (
	"net/netip"
	"unique"
)

// Local is which of this machine's addresses a datagram was sent to. What answers it must leave from
// there, or a NAT or a stateful firewall drops it. The zero Local leaves the choice to the system.
//
// It is one word, since routes are hashed and copied for every packet.
type Local struct{ handle unique.Handle[localAddr] }

type localAddr struct {
	addr  netip.Addr
	scope uint32
}

// LocalAt returns the Local of an address. The scope is the index of its interface if it is link-local IPv6, and otherwise zero.
func LocalAt(addr netip.Addr, scope uint32) Local { return Local{unique.Make(localAddr{addr, scope})} }

// Address is the inverse of LocalAt. The Local must not be zero.
func (l Local) Address() (addr netip.Addr, scope uint32) {
	value := l.handle.Value()
	return value.addr, value.scope
}
