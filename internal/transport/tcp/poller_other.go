//go:build !linux

package tcp

import "net"

// Poller has nothing to do here, where each connection has a goroutine that reads it.
type Poller struct{}

// NewPoller returns one.
func NewPoller(func(fd int) error) (*Poller, error) { return nil, nil }

// Adopt leaves the link as it is.
func (*Poller) Adopt(*Link) {}

// Drain does nothing.
func (*Poller) Drain() {}

// Close does nothing.
func (*Poller) Close() {}

type polled struct{ net.Conn }

func (*polled) serve(func()) {}

func (*polled) leaveLoop() {}
