// Package connlimit shares a bounded number of connections fairly among the
// networks that they come from.
//
// A limit for each address does not do that. One low enough to stop an attacker
// stops an office behind a NAT too, and an attacker has a few addresses, or with
// IPv6 a whole prefix. So any network may use the room that is free, and when
// there is none, the network that holds most gives way.
package connlimit

import (
	"net/netip"
	"slices"
)

// Networks are compared from the widest down, so that the addresses within a
// prefix have one share between them. The last is what one client can be taken to command.
var (
	ipv4Prefixes = []int{16, 24, 32}
	ipv6Prefixes = []int{32, 48, 56, 64}
)

// Table holds connections. It is not safe for concurrent use.
type Table[C comparable] struct {
	limit int
	from  map[C]netip.Addr
	all   network[C]
}

// network is a node of the tree of prefixes. Only those that hold a connection exist.
type network[C comparable] struct {
	held    int
	subnets map[netip.Prefix]*network[C]
	conns   []C // of a leaf, oldest first
}

// New returns a Table with room for limit connections.
func New[C comparable](limit int) *Table[C] {
	return &Table[C]{limit: limit, from: map[C]netip.Addr{}}
}

// Add takes a connection. If that is one too many, it gives up the oldest of the
// network that holds most, for the caller to close.
func (t *Table[C]) Add(conn C, from netip.Addr) (evicted C, full bool) {
	t.from[conn] = from
	n := &t.all
	for _, prefix := range prefixes(from) {
		if n.subnets == nil {
			n.subnets = map[netip.Prefix]*network[C]{}
		}
		if n.subnets[prefix] == nil {
			n.subnets[prefix] = &network[C]{}
		}
		n = n.subnets[prefix]
		n.held++
	}
	n.conns = append(n.conns, conn)
	if len(t.from) <= t.limit {
		return evicted, false
	}
	evicted = t.all.heaviest().conns[0]
	t.Remove(evicted)
	return evicted, true
}

// Remove forgets a connection, and reports whether it was there.
func (t *Table[C]) Remove(conn C) bool {
	from, ok := t.from[conn]
	if !ok {
		return false
	}
	delete(t.from, conn)
	n := &t.all
	for _, prefix := range prefixes(from) {
		subnet := n.subnets[prefix]
		if subnet.held--; subnet.held == 0 {
			delete(n.subnets, prefix)
		}
		n = subnet
	}
	i := slices.Index(n.conns, conn)
	n.conns = slices.Delete(n.conns, i, i+1)
	return true
}

// heaviest returns the leaf that is reached by always taking the subnet that holds most.
func (n *network[C]) heaviest() *network[C] {
	var most *network[C]
	for _, subnet := range n.subnets {
		if most == nil || subnet.held > most.held {
			most = subnet
		}
	}
	if most == nil {
		return n
	}
	return most.heaviest()
}

// Client returns the addresses that the client at addr can be taken to command.
func Client(addr netip.Addr) netip.Prefix {
	all := prefixes(addr)
	return all[len(all)-1]
}

func prefixes(addr netip.Addr) []netip.Prefix {
	lengths := ipv6Prefixes
	if addr = addr.Unmap(); addr.Is4() {
		lengths = ipv4Prefixes
	}
	all := make([]netip.Prefix, len(lengths))
	for i, length := range lengths {
		all[i], _ = addr.Prefix(length) // the zero Prefix for the zero Addr
	}
	return all
}
