package server

import (
	"time"

	"github.com/steadycast/steadycast/internal/protocol/session"
)

// connectedAfter is longer than any handshake, so a session of that age has connected.
const connectedAfter = 30 * time.Second

func (m metrics) carriers(ss *sessions, now time.Time) {
	var onPort, onWebSockets float64
	ss.mu.Lock()
	for _, r := range ss.byID {
		switch {
		case r.request.Role == session.Pull || now.Sub(r.began) < connectedAfter:
		case r.carried == nil:
			onPort++
		default:
			onWebSockets++
		}
	}
	ss.mu.Unlock()
	m.gauge("port_clients", "Sessions of cameras and viewers that have lasted for 30 s on the --udp port.", onPort)
	m.gauge("websocket_clients", "Those that have on WebSockets.", onWebSockets)
}
