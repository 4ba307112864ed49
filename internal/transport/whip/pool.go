package whip

import "net/http"

// peerConnections is the most that a relay has to each other relay, all of which it keeps. One that seeks
// a hundred cameras makes hundreds of requests a second, and a TLS handshake for each would swamp both ends.
const peerConnections = 16

// Over has the ordinary network open its connections by connect. Call it before Guard.
func (t *Trust) Over(connect Connect) { t.connect = connect }

// guardOrdinary guards the ordinary network, with at most so many connections to each host, unless that is zero.
func (t *Trust) guardOrdinary(most int) *guard {
	g := &guard{Trust: t, transport: t.ordinary(most)}
	g.next, g.proving = tether(t.ordinary(most)), tether(g.provingCopy())
	return g
}

func (t *Trust) ordinary(most int) *http.Transport {
	network := ordinary()
	if t.connect != nil {
		network.DialContext = Eagerly(t.connect)
	}
	network.MaxConnsPerHost, network.MaxIdleConnsPerHost = most, most
	return network
}
