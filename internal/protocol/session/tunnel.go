package session

// TunnelTerms returns the terms of every session whose datagrams are tunnelled
// through a browser's WebRTC to a viewer in its page. The browser has no part in
// the video, so there is nothing to negotiate with it.
func TunnelTerms() Terms {
	terms := WebSocketTerms()
	terms.WebSocket, terms.Framing = false, 0 // the framing depends on the tunnel
	return terms
}
