package crowd

import (
	"net"
	"sync/atomic"
)

// FieldLinks are the viewers' links of lab/drill/zone-lost.yaml, as entries of a scenario's links. Each is named for the layer that fits it.
const FieldLinks = `
  for-base: {capacity: [500kbps, 1.2Mbps], delay: [5ms, 35ms]}
  for-middle: {capacity: [1.8Mbps, 3.5Mbps], delay: [5ms, 35ms]}
  for-top: {capacity: [5Mbps, 50Mbps], delay: [5ms, 35ms]}
`

var addresses atomic.Uint32

// NewAddress returns an address in a /24 of its own, since relays group their viewers by address.
// It is in the upper half of the relay's /8, which must be routed to this machine, as all of loopback is.
func NewAddress(relay net.IP) net.IP {
	n := addresses.Add(1)
	return net.IPv4(relay.To4()[0], 128+byte(n>>8&127), byte(n), 1+byte(n>>15))
}
