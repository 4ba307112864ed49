package session

import "github.com/steadycast/steadycast/internal/protocol/media"

// TunnelTerms returns the terms of every session whose datagrams are tunnelled
// through a browser's WebRTC to a viewer in its page. The browser has no part in
// the video, so there is nothing to negotiate with it.
func TunnelTerms() Terms {
	terms := WebSocketTerms()
	terms.Formats[media.VP8].Parity, terms.Formats[media.H264].Parity = 98, 104
	terms.WebSocket, terms.Framing = false, 0 // the framing depends on the tunnel
	return terms
}
