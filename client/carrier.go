package client

import (
	"fmt"

	"github.com/steadycast/steadycast/internal/transport"
)

// Carrier is how video reaches a Viewer, or leaves a Publisher. The zero value is Auto.
type Carrier string

// The carriers.
const (
	// Auto is UDP where that gets through, and otherwise WebSocket.
	Auto Carrier = "auto"
	// UDP is WebRTC on the relay's media port. Like any WebRTC client, it tries
	// TCP on that port if a second passes without an answer.
	UDP Carrier = "udp"
	// WebSocket needs only the relay's HTTP port, and passes an HTTP proxy. On a
	// path that loses packets it carries less than UDP does.
	WebSocket Carrier = "websocket"
)

func (c Carrier) check() error {
	switch c {
	case "", Auto, UDP, WebSocket:
		return nil
	}
	return fmt.Errorf("%q is no carrier; choose %s, %s or %s", string(c), Auto, UDP, WebSocket)
}

// ways returns how an endpoint may dial.
func (c Carrier) ways(dialer *bearer) (config transport.Config) {
	if c != WebSocket {
		config.Signal = dialer.Signal
	}
	if c != UDP {
		config.Upgrade = dialer.Upgrade
	}
	return config
}
