package transport

import (
	"net"

	"github.com/steadycast/steadycast/internal/protocol/session"
)

// WithSockets returns a Config whose dialled sessions each get a socket from open. The lab gives each its own address that way.
func (c Config) WithSockets(open func() (net.PacketConn, error)) Config {
	c.socket = open
	return c
}

// WithSocketsFor is like WithSockets, but open is given the session's request, as Signal was just before.
func (c Config) WithSocketsFor(open func(session.Request) (net.PacketConn, error)) Config {
	c.socketFor = open
	return c
}
