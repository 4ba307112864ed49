package sim

import (
	"testing"
	"time"
)

// A session ends with its first connection, on which a few losses in a row must not count as a lapsed lease.
func TestOnlyConnectionsWithVideoGiveUpWithTheLease(t *testing.T) {
	s := behind("capacity: 8Mbps, delay: 20ms, loss: {rate: 1%}", "carrier: websocket", 1)
	s.until(10 * time.Second)
	var first, subflows int
	for _, r := range s.relays {
		for _, c := range r.sockets {
			switch {
			case c.dead || c.lease == 0:
			case c.end.session == nil && c.UserTimeout > c.lease:
				first++
			case c.end.session != nil && c.UserTimeout <= c.lease:
				subflows++
			default:
				t.Errorf("connection %d gives up after %v, with a lease of %v", c.end.connection, c.UserTimeout, c.lease)
			}
		}
	}
	if first != 1 || subflows == 0 {
		t.Errorf("%d first connections and %d subflows were right", first, subflows)
	}
}
