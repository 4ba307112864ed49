package scenario

import (
	"fmt"
	"net/netip"
)

// addresses hands out public addresses from 100.64.0.0/10, which belongs to
// nobody on the Internet.
type addresses struct {
	made uint32
	nats map[string]netip.AddrPort // the last given out behind each NAT
}

const firstPort = 1024

// next returns a new port at a NAT's address, or with no NAT a new address.
func (a *addresses) next(nat string) netip.AddrPort {
	last, known := a.nats[nat]
	if !known {
		// Scattered, so that a shared prefix tells the system nothing of groups.
		a.made++
		host := a.made * 0x9e3779b1 % (1 << 22)
		last = netip.AddrPortFrom(netip.AddrFrom4([4]byte{100, 64 | byte(host>>16), byte(host >> 8), byte(host)}), 0)
	}
	next := netip.AddrPortFrom(last.Addr(), max(last.Port()+1, firstPort))
	if nat != "" {
		if a.nats == nil {
			a.nats = map[string]netip.AddrPort{}
		}
		a.nats[nat] = next
	}
	return next
}

// RelayURL names a scenario's relay. Cameras are placed by hashing the name, so
// with one name they are placed alike in the simulator and in a drill.
func RelayURL(i int) string { return fmt.Sprintf("http://relay-%d.example", i) }
