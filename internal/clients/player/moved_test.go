package player

import (
	"slices"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/protocol/session"
)

// An inspector leaves a network that blocks UDP for one whose proxy takes no WebSockets.
func TestAPageOnAWebSocketFindsUDPWhenThatIsAllThereIs(t *testing.T) {
	r := newRig(map[Carrier]fault{Audio: blocked, Channel: blocked})
	if r.run(2 * time.Second); r.carrier() != "websocket" {
		t.Fatalf("it began on %s", r.carrier())
	}
	r.faults = map[Carrier]fault{WebSocket: {missing: true}}
	before := len(r.dials)
	r.Ended(r.now, r.told.Connection)
	if r.run(5 * time.Minute); r.carrier() == "none" {
		tried := map[string]int{}
		for _, carrier := range r.dials[before:] {
			tried[carrier.String()]++
		}
		t.Errorf("UDP has worked for 5 minutes, and it has dialled only by %v, and says %q", tried, r.told.Cause)
	}
}

// Where UDP is blocked, a dial that starts by UDP is slower. A wall's players all dial at once when their relay dies.
func TestAWallOnWebSocketsFailsOverByThem(t *testing.T) {
	r := newRig(map[Carrier]fault{Audio: blocked, Channel: blocked})
	r.run(2 * time.Second)
	before := len(r.dials)
	for range 2 * afreshEvery {
		player := carriers{browser: r, network: &r.network, now: r.now}
		player.Dial("relay", session.Request{Purpose: session.Failover})
	}
	if slices.Contains(r.dials[before:], Audio) {
		t.Errorf("their first dials were by %v", r.dials[before:])
	}
}
