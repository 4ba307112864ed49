package transport

import (
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/protocol/session"
)

// A plain WHIP publisher that repeats no packet is dated by it.
func TestTheHandshakeBoundsTheRoundTrip(t *testing.T) {
	const way = 60 * time.Millisecond
	far := newNAT(t, func(outward bool, _ []byte) bool {
		if outward {
			time.Sleep(way)
		}
		return true
	})
	began := time.Now()
	s := connect(t, startRelay(t), far.config())
	if got := s.atRelay.RoundTrip; got < way*9/10 || got > time.Since(began) {
		t.Errorf("the round trip is given as %v, over a way of %v", got, way)
	}
}

// heldConn delays what is sent until it is opened. It does not block the sender, whose repeats would then outlast its handshake's time.
type heldConn struct {
	net.PacketConn
	held time.Duration
	open atomic.Bool
}

func (c *heldConn) WriteTo(b []byte, to net.Addr) (int, error) {
	if c.open.Load() {
		return c.PacketConn.WriteTo(b, to)
	}
	datagram := slices.Clone(b)
	time.AfterFunc(c.held, func() { c.PacketConn.WriteTo(datagram, to) })
	return len(b), nil
}

func TestAPublishersRoundTripIsTimedAgainAfterAHandshakeThatWasHeldUp(t *testing.T) {
	t.Parallel()
	const held = 300 * time.Millisecond
	conn := &heldConn{PacketConn: loopback(t), held: held}
	relay, config := startRelay(t), Config{socket: func() (net.PacketConn, error) { return conn, nil }}
	config.Signal = relay.signal
	start(t, config).dial(session.Request{Role: session.Publish})
	terms := await(t, relay.opened).Terms
	if terms.RoundTrip < held {
		t.Fatalf("the handshake's round trip was only %v", terms.RoundTrip)
	}
	conn.open.Store(true)
	eventually(t, "it is found to be near", func() bool { return terms.Stopwatch.Quickest() < held/2 })
}
