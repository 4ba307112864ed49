package whip

import "net/http"

// peerConnections is the most that a relay has to each other relay, all of which it keeps. One that seeks
// a hundred cameras makes hundreds of requests a second, and a TLS handshake for each would swamp both ends.
const peerConnections = 16

// Over has the ordinary network open its connections by connect. Call it before Guard.
func (t *Trust) Over(connect Connect) { t.connect = connect }

// ordinary returns the ordinary network, as a client or a relay uses it.
func (t *Trust) ordinary() *http.Transport {
	network := ordinary()
	if t.connect != nil {
		network.DialContext = Eagerly(t.connect)
	}
	if t.ofRelay {
		network.MaxConnsPerHost, network.MaxIdleConnsPerHost = peerConnections, peerConnections
	}
	return network
}
