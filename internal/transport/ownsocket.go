package transport

import "net"

// WithSockets returns a Config whose dialled sessions each get a socket from open. The lab gives each its own address that way.
func (c Config) WithSockets(open func() (net.PacketConn, error)) Config {
	c.socket = open
	return c
}
