package whip

import (
	"context"
	"net/http"
	"time"
)

// peerConnections is the most that a relay has to each other relay, all of which it keeps. One that seeks
// a hundred cameras makes hundreds of requests a second, and a TLS handshake for each would swamp both ends.
const peerConnections = 16

// lateAnswer is how long a connection to a peer waits for an answer that nobody wants any more.
const lateAnswer = 4 * time.Second

// seeThrough returns when ctx ends, but lets a request that has been written run on. HTTP/1 can withdraw one only by
// closing its connection, so every request to a peer that is late would cost that peer a TLS handshake as well.
func seeThrough(ctx context.Context, exchange func(context.Context) (*http.Response, []byte, error)) (*http.Response, []byte, error) {
	type outcome struct {
		response *http.Response
		body     []byte
		err      error
	}
	if ctx.Err() != nil {
		return nil, nil, ctx.Err()
	}
	longer, done := lingering(ctx, lateAnswer)
	outcomes := make(chan outcome, 1)
	go func() {
		defer done()
		response, body, err := exchange(longer)
		outcomes <- outcome{response, body, err}
	}()
	select {
	case o := <-outcomes:
		return o.response, o.body, o.err
	case <-ctx.Done():
		return nil, nil, ctx.Err()
	}
}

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
