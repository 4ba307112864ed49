package transport

import (
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/transport/throttle"
)

func TestADTLSHandshakeWaitsForASlotAndVideoDoesNot(t *testing.T) {
	slots := throttle.New(2)
	relay := start(t, Config{Listen: "127.0.0.1:0", Handshakes: slots})
	watching := connect(t, relay, Config{})

	other := slots.Begin(time.Now())
	other.Step() // which would wait for good, had that session kept the slot
	start(t, Config{Signal: relay.signal}).dial(session.Request{Role: session.Watch})
	select {
	case <-relay.opened:
		t.Fatal("a session opened without a slot")
	case <-time.After(3 * flightInterval):
	}
	watching.works(t, 1)
	other.End()
	await(t, relay.opened)
}
