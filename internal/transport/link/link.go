// Package link is what the packages of transport share: the interface of a socket,
// the counts of what went through it, and the process's clock.
package link

import (
	"net"
	"net/netip"

	"github.com/steadycast/steadycast/internal/base/units"
)

// MaxDatagram is the largest that is read or sent.
const MaxDatagram = 2048

// MaxWrite is the most datagrams in one Write: few enough to stay in the cache from their sealing until then.
const MaxWrite = 128

// Link is a socket, as the loop and the workers see it. What it reads, it hands
// to the endpoint by itself. Any goroutine may call it.
type Link interface {
	// Write never waits for the network, starts no system call after expires,
	// and counts what it sends and what it drops.
	Write(trains []Train, expires units.Instant)
	Close()
}

// Train is datagrams to one address, all of one size but that the last may be
// shorter: what UDP segmentation offload can send as one.
type Train struct {
	From      Local
	To        netip.AddrPort
	Datagrams [][]byte
}

// Route is where a datagram came from, or goes to.
type Route struct {
	Link  Link
	Local Local // zero unless the link has several addresses
	Addr  netip.AddrPort
}

// Train returns datagrams as a train on the route.
func (r *Route) Train(datagrams [][]byte) Train {
	return Train{From: r.Local, To: r.Addr, Datagrams: datagrams}
}

// AddrPort returns a UDP or TCP address in the one form that routes use.
func AddrPort(addr net.Addr) netip.AddrPort {
	a, ok := addr.(interface{ AddrPort() netip.AddrPort })
	if !ok {
		return netip.AddrPort{}
	}
	return netip.AddrPortFrom(a.AddrPort().Addr().Unmap(), a.AddrPort().Port())
}

// IsRTPOrRTCP goes by a datagram's first byte (RFC 7983 §7).
func IsRTPOrRTCP(datagram []byte) bool { return datagram[0]>>6 == 2 }

// IsRTCP tells RTCP from RTP (RFC 5761 §4).
func IsRTCP(datagram []byte) bool { return datagram[1] >= 192 && datagram[1] < 224 }
