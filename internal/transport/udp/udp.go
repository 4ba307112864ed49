// Package udp owns a loop's UDP sockets, and its sleep until they have something to read.
// It knows nothing of sessions.
//
// On Linux the loop reads and writes many datagrams to a system call, with segmentation
// offload both ways. Elsewhere each socket has a goroutine, and each datagram a call.
package udp

import (
	"net/netip"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/transport/link"
)

// What the kernel is asked to buffer each way. The port's rides out a stall of
// some hundreds of milliseconds at full load; a session's holds a keyframe of
// every layer.
const (
	PortBuffer    = 16 << 20
	SessionBuffer = 1 << 20
)

// MaxRead is the most messages that are read at once.
const MaxRead = 32

// Receiver takes what a Poller's sockets read. It must copy any data that it keeps.
type Receiver interface {
	// Prepare says, on the loop, where the messages of one read are from. Receive follows.
	Prepare(from []link.Route)
	// Receive takes a datagram on the loop. It is counted by the socket.
	Receive(from link.Route, data []byte, arrived units.Instant)
	// Arrive takes, and counts, a datagram that was read off the loop.
	Arrive(from link.Route, data []byte)
}

// Sieve is a link that can drop datagrams before they are queued for the loop.
type Sieve interface {
	// Sift passes all from known addresses, and that share of the others. A few
	// others, which depend on the key, are taken for known.
	Sift(known []netip.AddrPort, key uint32, sample float64)
}

// Shared is a link that several loops may read, one at a time.
type Shared interface {
	// DrainTo hands over what arrived before began, and perhaps a little more.
	DrainTo(began units.Instant, to Receiver)
	// Another returns the same socket, for one more to read at the same time.
	Another() Shared
}
